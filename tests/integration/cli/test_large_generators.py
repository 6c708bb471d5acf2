"""Generated parts of large automata, and tables that are piped from `generate` into `upload`."""

import json
import subprocess

import pytest
from support.local_cluster import BINARY, TIMEOUT_SECONDS
from xxhash import xxh3_64

PINNED_OPTIONS = [
    ["--states", 30_011, "--symbols", 70, "--numbering", "interleaved"],
    ["--states", 2**32 - 2, "--part", "700001/1000000", "--symbols", 8, "--numbering", "sharded"],
    ["--states", 2**32 - 2, "--part", "999999/1000000", "--symbols", 4, "--numbering", "hashed",
     "--reduction", 1.7]]
PINNED_HASHES = {
    "ids": "685eb2cbcf2b0207", "product": "9c39f8d9856269a6", "mixed": "bc60f9b44a8c5e41",
    "sink": "7c85849d16289293", "random": "8f72da0586824c35", "counter": "45265e6ef565d276",
    "literal": "7d512e1b9d30b8b1", "layered": "915b4d6568e5768b", "cycle": "8573b6af704be73d",
    "fibonacci": "a777c8aef0253213",
}


def generate_table(*arguments):
    command = [BINARY, "generate", *map(str, arguments), "-o", "-"]
    return subprocess.run(command, capture_output=True, check=True, timeout=TIMEOUT_SECONDS).stdout


@pytest.mark.parametrize(("family", "expected_hash"), PINNED_HASHES.items())
def test_automata_with_32_bit_ids_never_change(family, expected_hash):
    tables = [generate_table(family, *options) for options in PINNED_OPTIONS]
    assert xxh3_64(b"".join(tables)).hexdigest() == expected_hash


def test_part_of_a_large_automaton_has_one_digest_in_all_formats(dfamin, tmp_path):
    arguments = ["product", "--states", 2**35, "--symbols", 8, "--part", "999999/1000000"]
    (tmp_path / "piped.dfa").write_bytes(generate_table(*arguments))
    expected = dfamin.run_json("info", tmp_path / "piped.dfa")
    assert expected["first_state"] + expected["row_count"] == 2**35
    dfamin.run("generate", *arguments, "-o", tmp_path / "part.edges.zst")
    assert dfamin.run_json("info", tmp_path / "part.edges.zst")["digest_share"] == expected["digest_share"]


def test_pipe_into_upload_needs_no_temporary_directory(cluster, job_name, tmp_path, monkeypatch):
    arguments = ["ids", "--states", "100000", "--numbering", "sharded"]
    monkeypatch.setitem(cluster.environment, "TMPDIR", str(tmp_path / "missing"))
    for part in ("0/2", "1/2"):
        command = [BINARY, "generate", *arguments, "--part", part, "-o", "-", "--json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                              env=cluster.environment) as writer:
            with cluster.start_process("upload", job_name, "-", stdin=writer.stdout) as upload:
                assert upload.wait(TIMEOUT_SECONDS) == 0
            report = json.loads(writer.communicate(timeout=TIMEOUT_SECONDS)[1])
    cluster.run("generate", *arguments, "-o", tmp_path / "input.dfa")
    digest = cluster.run_json("info", tmp_path / "input.dfa")["digest"]
    status = cluster.run_json("submit", job_name, "--expect-input-digest", digest, "--wait")
    assert status["minimal_state_count"] == report["minimal_state_count"]


@pytest.mark.parametrize("size_change", [-1, -1_000_000, 1])
def test_piped_table_of_a_wrong_size_adds_no_part(cluster, job_name, tmp_path, size_change):
    table = generate_table("random", "--states", 50_000)
    with cluster.start_process("upload", job_name, "-", stdin=subprocess.PIPE) as upload:
        upload.stdin.buffer.write((table + b"\0")[:len(table) + size_change])
        upload.stdin.close()
        assert upload.wait(TIMEOUT_SECONDS) == 2
    (tmp_path / "input.dfa").write_bytes(table)
    digest = cluster.run_json("info", tmp_path / "input.dfa")["digest"]
    cluster.run("submit", job_name, "--expect-input-digest", digest, exit_code=2)
