"""Nodes that answer their peers while a write of theirs is blocked."""

import fcntl
import os

from local_cluster import wait_until


def test_node_whose_log_is_blocked_runs_jobs(start_cluster, small_input):
    cluster = start_cluster(1)
    cluster.stop_nodes()
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, bytes(fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)))
    config_file = cluster.directory / "node-0/node.toml"
    with open(read_descriptor, "rb"), open(write_descriptor, "wb") as full_pipe, \
            cluster.start_process("node", "--config", config_file, stderr=full_pipe):
        for name in ("first", "second"):
            assert cluster.run_json("submit", name, small_input, "--wait")["state"] == "complete"


def test_job_continues_without_a_worker_that_blocks_before_it_starts(start_cluster, small_input):
    cluster = start_cluster(3)
    wait_until(lambda: all(node["healthy"] for node in cluster.run_json("cluster", "status")["nodes"]))
    marker = cluster.directory / "node-2/run/computing"
    os.mkfifo(marker)  # Opening it blocks until it has a reader.
    cluster.run("submit", "job", small_input, "--workers", 3)
    status = cluster.run_json("wait", "job", "--timeout", 120)
    assert status["workers"] and 2 not in status["workers"]
    assert "node 2 answered but made no progress" in str(status["recoveries"])
    marker.read_text()
