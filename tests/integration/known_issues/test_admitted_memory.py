"""A job that `estimate` says fits is accepted and completes. docs/known-issues.md lists the exceptions."""

import array
import itertools
import random

import pytest
from support.known_issues import expect_failure, poll_until, require_promise
from support.machine_cluster import MachineCluster
from support.pause_points import JobPause
from support.reference_shards import Records, encode_shard
from support.small_automata import write_columns
from support.small_disks import set_node_option

# Much smaller inputs get the higher estimate of a job without sweep rounds.
STATE_COUNT = 22_000_000
JOB_TIMEOUT_SECONDS = 180


def estimate_limit_mib(dfamin, path, node_count):
    report = dfamin.run_json("estimate", path, "--nodes", node_count, "--memory-mib", 8192)
    return -(-report["memory_bytes_per_node"] >> 20)


def lacks_memory(status):
    """A job that has run out of memory so often in one round is about to stall."""
    rounds = [entry["resumed_from_round"] for entry in status["recoveries"] if "memory" in entry["cause"]]
    return status["exceeds_cluster_memory"] or any(rounds.count(number) >= 3 for number in rounds)


def list_cycle_targets(state_count, stride=1):
    return itertools.chain(range(stride, state_count), range(stride))


def write_labelled_cycle(_, path):
    labels = random.Random(1).randbytes(STATE_COUNT).translate(bytes([0, 1] * 128))
    write_columns(path, labels, list_cycle_targets(STATE_COUNT))


def write_strided_cycle(_, path):
    write_columns(path, b"\1" + bytes(STATE_COUNT - 1), list_cycle_targets(STATE_COUNT, 7_368_787))


def write_cycle_with_unreachable_copies(_, path):
    count = STATE_COUNT // 2
    write_columns(path, (bytes(count - 1) + b"\1") * 2, array.array("I", list_cycle_targets(count)) * 2)


def write_deep_rule_set(dfamin, path):
    dfamin.run("generate", "mixed", "--depth", 50_000, "--states", STATE_COUNT, "-o", path)


def write_product(dfamin, path):
    dfamin.run("generate", "product", "--reduction", 1, "--states", STATE_COUNT, "-o", path)


def write_large_rule_set(_, path):
    path.write_bytes(encode_shard(Records(1, 0, 0, [(0, rule) for rule in range(5_000_000)], [(0, 0, 0)])))


def check_completion(dfamin, start_small_cluster, tmp_path, write_input, node_count, thread_count):
    path = tmp_path / ("input.shard" if write_input is write_large_rule_set else "input.dfa")
    write_input(dfamin, path)
    cluster = start_small_cluster(node_count, estimate_limit_mib(dfamin, path, node_count), thread_count)
    cluster.run("submit", "job", path, "--threads", 2)
    path.unlink()

    def get_final_status():
        status = cluster.run_json("status", "job")
        assert status["state"] != "failed", status["reason"]
        return (status["state"] == "complete" or lacks_memory(status)) and status

    status = poll_until(get_final_status, JOB_TIMEOUT_SECONDS, interval_seconds=1)
    require_promise(status and status["state"] == "complete", status and status["recoveries"])


@expect_failure("the peak of a job's memory depends on the order of its allocations")
@pytest.mark.parametrize("write_input, node_count, thread_count", [
    (write_labelled_cycle, 1, 2), (write_strided_cycle, 1, 2),
    (write_deep_rule_set, 1, 2), (write_product, 1, 32), (write_large_rule_set, 1, 1)])
def test_job_completes_on_the_least_memory(dfamin, start_small_cluster, tmp_path, write_input, node_count,
                                           thread_count):
    check_completion(dfamin, start_small_cluster, tmp_path, write_input, node_count, thread_count)


def test_job_with_unreachable_states_completes_on_the_least_memory(dfamin, start_small_cluster, tmp_path):
    check_completion(dfamin, start_small_cluster, tmp_path, write_cycle_with_unreachable_copies,
                     node_count=2, thread_count=1)


@expect_failure("admission counts only the nodes that hold their leases")
def test_nodes_with_unequal_thread_counts_accept_a_job_that_fits(tmp_path):
    cluster, path = MachineCluster(tmp_path, 5), tmp_path / "input.dfa"
    cluster.run("generate", "ids", "--states", 4_000_000, "--symbols", 4, "-o", path)
    set_node_option(cluster, "memory_limit_mib", estimate_limit_mib(cluster, path, 5) * 11 // 10)
    set_node_option(cluster, "threads", 9)
    set_node_option(cluster, "threads", 1, node_ids=(0, 1))
    with cluster, JobPause("job"):
        cluster.start_all()
        process = cluster.run("submit", "job", path, exit_code=None)
    require_promise("does not fit" not in process.stderr, process.stderr)
    assert process.returncode == 0, process.stderr
