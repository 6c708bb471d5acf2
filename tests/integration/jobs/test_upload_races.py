"""Uploads that race with a seal or an adoption."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.etcd_faults import PARTS, damage_all_databases
from support.job_steps import create_job
from support.local_cluster import wait_until
from support.machine_cluster import MachineCluster
from support.part_files import encode_table, write_parts
from support.small_automata import write_text

SYMBOL_HASH = "scrubbed/job/symbols/job"
OTHER_HASH = "0" * 64


@pytest.fixture(name="cluster")
def start_three_nodes(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        yield cluster


@pytest.mark.parametrize("lost_prefixes", [[PARTS], [SYMBOL_HASH], [PARTS, SYMBOL_HASH]],
                         ids=["part", "symbol_names", "both"])
def test_upload_does_not_replace_what_etcd_has_lost(cluster, tmp_path, lost_prefixes):
    first, other_first, second = write_parts(
        tmp_path, [encode_table([0]), encode_table([1]), encode_table([0], first_state=1)])
    table, other_table = (["--symbol-table", write_text(Path(f"{name}.table"), f"{name} 1\n")]
                          for name in "ab")
    job = ["job", *create_job(cluster, "job")]
    cluster.run("upload", *job, first, *table)
    cluster.run("submit", *job, exit_code=2)  # Changes the record, so the coordinator reads the job again.
    damage_all_databases(cluster, lost_prefixes)
    other_input = [other_first, *table] if PARTS in lost_prefixes else [second, *other_table]
    assert "different input" in cluster.run("upload", *job, *other_input, exit_code=2).stderr


def test_upload_that_was_checked_before_the_loss_replaces_no_names(cluster, tmp_path):
    [part] = write_parts(tmp_path, [encode_table([0], state_count=2)])
    id_option = create_job(cluster, "job")
    query = f"job_id={id_option[1]}&hash={OTHER_HASH}&symbol_hash={OTHER_HASH}"
    assert cluster.send_request("POST", f"/v1/jobs/job/symbols?{query}", "AAAA").status == 200
    cluster.run("upload", "job", *id_option, part, "--symbol-table", write_text(Path("a.table"), "a 1\n"))
    cluster.run("submit", "job", *id_option, exit_code=2)
    damage_all_databases(cluster, [SYMBOL_HASH])
    assert cluster.send_request("POST", f"/v1/jobs/job/parts?{query}", "[]").status == 409


@pytest.mark.parametrize("delay_seconds", [0, 0.2])
def test_symbol_names_and_a_seal_without_them_exclude_each_other(cluster, tmp_path, delay_seconds):
    [part] = write_parts(tmp_path, [encode_table([1, 0])])
    cluster.run("upload", "job", part)
    job_id = cluster.run_json("status", "job")["job_id"]
    digest = cluster.run_json("info", part)["digest"]
    coordinator = cluster.get_status()["coordinator"]

    def post_request(target, body=None):
        return wait_until(lambda: (status := cluster.send_request(
            "POST", f"/v1/jobs/job/{target}", body, node_id=coordinator).status) != 503 and status)

    assert post_request(f"symbols?job_id={job_id}&hash={OTHER_HASH}", "AAAA") == 200
    # After its check of the names, the submission waits 1 s for this node's free disk space.
    cluster.processes[(coordinator + 1) % 3].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(1) as pool:
        submission = pool.submit(post_request, f"submit?expect_input_digest={digest}")
        time.sleep(delay_seconds)
        names_status = post_request(f"parts?job_id={job_id}&symbol_hash={OTHER_HASH}", "[]")
        assert (submission.result(), names_status) in [(400, 200), (200, 409)]
