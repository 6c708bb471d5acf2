"""The example scripts, and the digest that connects them."""

import json
import os
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from support.local_cluster import BINARY, PROJECT_DIRECTORY, TIMEOUT_SECONDS, run_program

EXAMPLES = PROJECT_DIRECTORY / "examples"


@pytest.fixture
def parts(tmp_path):
    return tmp_path / "all parts"


@pytest.fixture
def digest(parts):
    return run_program(EXAMPLES / "write_parts.py", parts).strip()


def run_nightly(cluster, *arguments, **variables):
    """Returns the exit code."""
    environment = {**cluster.environment, "PATH": f"{BINARY.parent}:{os.environ['PATH']}", **variables}
    return subprocess.call([EXAMPLES / "nightly.sh", *arguments], env=environment, timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize("symbol_count", [1, 2, 3, 4, 10, 59, 60, 61])
@pytest.mark.parametrize("state_count", [2**32 - 2, 7 * 2**32], ids=["version_1", "version_2"])
def test_part_writer_computes_the_digest_of_any_shape(dfamin, tmp_path, state_count, symbol_count):
    example = {"__name__": "write_parts"}
    source = (EXAMPLES / "write_parts.py").read_text()
    source = source.replace("SYMBOL_COUNT = 10", f"SYMBOL_COUNT = {symbol_count}")
    exec(source.replace("STATE_COUNT = 7000", f"STATE_COUNT = {state_count}"), example)
    for first_state in [0, min(2**32 - 2, state_count - 5)]:
        share = example["write_part"](tmp_path / "part.dfa", range(first_state, first_state + 5))
        assert dfamin.run_json("info", tmp_path / "part.dfa")["digest_share"] == f"{share:016x}"


def test_nightly_run_leaves_the_result_and_its_report(cluster, job_name, parts, digest, tmp_path):
    output = tmp_path / "minimal rules.dfa"

    assert run_nightly(cluster, parts, digest, output, job_name) == 0

    report = json.loads((tmp_path / "minimal rules.dfa.json").read_text())
    assert (report["input_digest"], report["digest"]) == (digest, cluster.run_json("info", output)["digest"])
    assert (report["reachable_state_count"], report["minimal_state_count"]) == (7000, 7)
    assert report["version"] == report["client_version"] and "minimality" in report["checks_passed"]
    assert None not in report.values()
    cluster.run("status", job_name, exit_code=2)


def test_nightly_run_refuses_a_zeroed_part_until_it_is_restored(cluster, job_name, parts, digest, tmp_path):
    output = tmp_path / "minimal.dfa"
    content = (parts / "part-2.dfa").read_bytes()
    (parts / "part-2.dfa").write_bytes(content[:len(content) // 2].ljust(len(content), b"\0"))

    assert run_nightly(cluster, parts, digest, output, job_name) == 2
    assert not output.exists()

    (parts / "part-2.dfa").write_bytes(content)
    assert run_nightly(cluster, parts, digest, output, job_name) == 0


def test_nightly_run_waits_for_the_parts_of_other_machines(cluster, job_name, parts, digest, tmp_path):
    output = tmp_path / "minimal.dfa"
    with ThreadPoolExecutor() as executor:
        exit_code = executor.submit(run_nightly, cluster, "--uploaded", digest, output, job_name)
        for part in parts.iterdir():
            assert not wait([exit_code], timeout=1.2).done
            cluster.run("upload", job_name, part)
    assert exit_code.result() == 0
    assert cluster.run_json("info", output)["state_count"] == 7


def test_nightly_run_submits_uploaded_shard_files(cluster, job_name, tmp_path):
    shard, output = tmp_path / "input.shard", tmp_path / "minimal.dfz"
    report = cluster.run_json("generate", "ids", "--states", 1000, "-o", shard)
    cluster.run("upload", job_name, shard)
    assert run_nightly(cluster, "--uploaded", report["digest_share"], output, job_name) == 0
    assert cluster.run_json("info", output)["state_count"] == report["minimal_state_count"]


def test_nightly_run_keeps_the_last_dated_jobs(start_cluster, parts, digest, tmp_path):
    cluster = start_cluster(1)
    for name in ("nightly-2020-01-02", "nightly-2020-01-01", "nightly-test"):
        cluster.run("submit", name, parts, "--wait")

    assert run_nightly(cluster, parts, digest, tmp_path / "minimal.dfa", NIGHTLY_KEPT_JOB_COUNT="2",
                       NIGHTLY_KEPT_SECONDS="0") == 0

    older, latest, undated = sorted(job["name"] for job in cluster.run_json("jobs"))
    assert (older, undated) == ("nightly-2020-01-02", "nightly-test") and latest.endswith(digest)


def test_nightly_run_ends_at_its_deadline(cluster, parts, digest, tmp_path):
    config_file = tmp_path / "client.toml"
    with socket.create_server(("127.0.0.1", 0)) as silent_node:
        cluster.write_client_config(config_file, silent_node.getsockname())
        assert run_nightly(cluster, parts, digest, tmp_path / "minimal.dfa", DFAMIN_CONFIG=config_file,
                           NIGHTLY_TIMEOUT_SECONDS="2") == 124


def test_shares_of_single_parts_add_up_to_the_digest(dfamin, parts, digest):
    reports = [dfamin.run_json("info", path) for path in parts.iterdir()]
    assert sum(int(report["digest_share"], 16) for report in reports) % 2**64 == int(digest, 16)
    assert not any("digest" in report for report in reports)
    for index in range(3):
        (parts / f"part-{index}.dfa").unlink()
        assert "missing" in dfamin.run("info", parts, exit_code=2).stderr
