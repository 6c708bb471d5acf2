"""Jobs get nodes in the order that docs/reference/scheduling.md states, also after faults."""

import signal
import time

import pytest
from support.clock_step import make_clock_step
from support.etcd_faults import destroy_etcd
from support.job_steps import hold_job, wait_for_status
from support.known_issues import expect_failure, poll_until, require_promise
from support.local_cluster import wait_until
from support.machine_cluster import MachineCluster
from support.pause_points import JobPause
from support.small_disks import fill_disk, mount_small_disks

pytestmark = expect_failure("a late probe or a lost lease makes the scheduler assign the nodes anew")

MAX_DEFERRAL_SECONDS = TIME_SLICE_SECONDS = 15
YIELD_TIMEOUT_SECONDS = 5
GROWTH_TIMEOUT_SECONDS = 15
MAX_RECOVERIES_WITHOUT_COMMIT = 8  # The next loss stalls the job.


@pytest.fixture
def long_input(dfamin, tmp_path):
    """The arguments of a job whose rounds take minutes. A paused job does not commit, so it never grows."""
    path = tmp_path / "counter.dfa"
    dfamin.run("generate", "counter", "--states", 2_000_000, "--symbols", 4, "--depth", 1_900_000,
               "-o", path)
    return path, "--jumps", "off"


def poll_status(cluster, name, condition, timeout_seconds):
    return poll_until(lambda: condition(cluster.run_json("status", name)), timeout_seconds)


def has_left_queue(status):
    return status["state"] in ("running", "complete")


def require_start(cluster, name, timeout_seconds=YIELD_TIMEOUT_SECONDS):
    require_promise(poll_status(cluster, name, has_left_queue, timeout_seconds), cluster.run("jobs").stdout)


def start_node(cluster, node_id):
    cluster.start_processes([node_id])
    wait_until(lambda: cluster.get_job_code("absent", node_id) == 404)


def test_job_that_a_full_disk_blocks_does_not_preempt_in_a_loop(tmp_path, small_input):
    cluster = MachineCluster(tmp_path, 3)
    with mount_small_disks(cluster, 200 << 20) as disks, cluster:
        cluster.start_all()
        for name in ("second", "third"):
            cluster.run("upload", name, small_input)
        _, first = hold_job(cluster, "first", small_input, "--workers", 1)
        idle_node = max({0, 1, 2} - set(first["workers"]))
        fill_disk(disks[idle_node])
        wait_until(lambda: any(node.get("disk_full") for node in cluster.get_status().get("nodes", [])))
        for name, worker_count in (("second", 2), ("third", 1)):
            JobPause(name)
            cluster.run("submit", name, "--workers", worker_count, *cluster.make_digest_option(small_input))
        require_promise(not poll_status(cluster, "third", lambda status: status["recovery_count"] > 10, 10),
                        cluster.run_json("status", "third")["recoveries"][-1:])


def test_urgent_job_regains_a_restarted_worker(tmp_path, small_input, long_input):
    with MachineCluster(tmp_path, 3) as cluster, JobPause("background"):
        cluster.start_all()
        cluster.run("submit", "urgent", *long_input, "--workers", 3, "--priority", 9)
        wait_for_status(cluster, "urgent", lambda status: status["committed_round"])
        cluster.run("submit", "background", small_input, "--workers", 1)
        cluster.stop_processes([2], signal.SIGTERM)
        start_node(cluster, 2)
        require_promise(poll_status(cluster, "urgent", lambda status: status["worker_count"] == 3,
                                    GROWTH_TIMEOUT_SECONDS), cluster.run("jobs").stdout)


def test_job_that_grew_yields_to_an_earlier_one(tmp_path, small_input, long_input):
    with MachineCluster(tmp_path, 7) as cluster:
        cluster.start_all()
        hold_job(cluster, "first", small_input, "--workers", 3)
        lost_nodes = hold_job(cluster, "earlier", small_input, "--workers", 2)[1]["workers"]
        pause, later = hold_job(cluster, "later", *long_input, "--workers", 2)
        cluster.stop_processes([*lost_nodes, later["workers"][-1]])
        pause.release_job()
        poll_status(cluster, "later", lambda status: status["worker_count"] == 1, GROWTH_TIMEOUT_SECONDS)
        start_node(cluster, lost_nodes[0])
        poll_status(cluster, "later", lambda status: status["worker_count"] == 2, GROWTH_TIMEOUT_SECONDS)
        start_node(cluster, lost_nodes[1])
        require_start(cluster, "earlier")


def test_job_that_overtook_another_after_a_rebuild_yields(tmp_path, small_input):
    with MachineCluster(tmp_path, 5) as cluster:
        cluster.start_all()
        for name, worker_count in (("first", 1), ("second", 3), ("third", 1)):
            hold_job(cluster, name, small_input, "--workers", worker_count)
        destroy_etcd(cluster)
        cluster.start_processes(range(3))
        wait_for_status(cluster, "first", has_left_queue)
        poll_status(cluster, "third", has_left_queue, YIELD_TIMEOUT_SECONDS)
        cluster.run("cancel", "first")
        require_start(cluster, "second")


def end_deferral(cluster, small_input, *job_arguments):
    """Makes "oldest" wait for higher priorities until it precedes "urgent", and then frees all nodes."""
    options = "--workers", cluster.node_count
    hold_job(cluster, "first", small_input, *options, "--priority", 1)
    cluster.run("submit", "oldest", *job_arguments, *options)
    for name in ("second", "urgent"):
        JobPause(name)
    cluster.run("submit", "second", small_input, *options, "--priority", 1)
    cluster.run("cancel", "first")
    wait_for_status(cluster, "second", has_left_queue)
    time.sleep(MAX_DEFERRAL_SECONDS + 1)
    cluster.run("submit", "urgent", small_input, *options, "--priority", 1)
    cluster.run("cancel", "second")


def test_oldest_job_gets_its_time_slice_if_the_clock_of_the_coordinator_is_ahead(tmp_path, small_input):
    variables = [f"{name}={value}" for name, value in make_clock_step(tmp_path / "step").items()]
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_processes(range(3), ["env", *variables])
        cluster.start_all()
        serving_node = (cluster.run_json("cluster", "status")["coordinator"] + 1) % 3
        cluster.stop_processes([serving_node], signal.SIGTERM)
        cluster.start_all()  # With the real clock.
        cluster.write_client_config(cluster.config_file, cluster.get_address(serving_node))
        end_deferral(cluster, small_input, small_input)
        require_start(cluster, "oldest")


def test_drain_of_a_worker_does_not_prolong_a_time_slice(tmp_path, small_input, long_input):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        end_deferral(cluster, small_input, *long_input)
        epoch_seconds = 0.7 * TIME_SLICE_SECONDS
        poll_status(cluster, "urgent", has_left_queue, epoch_seconds)
        cluster.stop_processes([2], signal.SIGTERM)
        require_start(cluster, "urgent", epoch_seconds)


def test_submit_changes_the_priority_of_a_stalled_job_that_retries(tmp_path, small_input):
    with MachineCluster(tmp_path, 1) as cluster:
        cluster.start_all()
        pause, _ = hold_job(cluster, "job", small_input)
        for _ in range(MAX_RECOVERIES_WITHOUT_COMMIT + 1):
            cluster.stop_processes([0])
            pause.move_to()
            cluster.start_processes([0])
            wait_until(pause.read_position)
        status = cluster.run_json("submit", "job", small_input, "--priority", 1)
        require_promise(status["priority"] == 1, f"the {status['state']} job keeps its priority")
