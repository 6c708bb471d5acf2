"""Nodes that answer their peers while a write or a thread of theirs is blocked."""

import ctypes
import os
from contextlib import contextmanager

from support.full_pipe import fill_pipe
from support.local_cluster import run_program, wait_until

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000  # __WALL


@contextmanager
def suspend_thread(process_id, name):
    """Stops the oldest thread of that name, while the other threads of the process run."""
    threads = map(str.split, run_program("ps", "-L", "-p", str(process_id), "-o", "tid=,comm=").splitlines())
    thread_id = next(int(fields[0]) for fields in threads if fields[1] == name)

    def call_ptrace(request):
        assert ctypes.CDLL(None).ptrace(request, thread_id, None, None) == 0

    call_ptrace(PTRACE_SEIZE)
    call_ptrace(PTRACE_INTERRUPT)
    os.waitpid(thread_id, WAIT_FOR_THREADS)
    try:
        yield
    finally:
        call_ptrace(PTRACE_DETACH)


def test_node_whose_log_is_blocked_runs_jobs(start_cluster, small_input):
    cluster = start_cluster(1)
    cluster.stop_nodes()
    read_descriptor, write_descriptor = os.pipe()
    fill_pipe(write_descriptor)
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


def test_coordinator_whose_scheduler_is_stuck_resigns(start_cluster, small_input):
    cluster = start_cluster(3)
    cluster.run("upload", "job", small_input)
    coordinator = cluster.run_json("cluster", "status")["coordinator"]
    with suspend_thread(cluster.get_process_id(coordinator), "scheduler"):
        cluster.run("submit", "job", *cluster.make_digest_option(small_input))
        assert cluster.run_json("wait", "job", "--timeout", 200)["state"] == "complete"
        assert cluster.run_json("cluster", "status")["coordinator"] != coordinator
