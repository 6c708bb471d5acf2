"""The coordinator's audit names all jobs that a fault has made unreadable at once."""

import re
import shutil
import signal
import time
from contextlib import ExitStack

from support.cluster_steps import get_cluster_status, remove_node, wait_for_redundancy
from support.local_cluster import wait_until
from support.machine_cluster import MachineCluster
from support.small_disks import set_node_option

# The audit starts within 6 s of the loss, and waits 6 s for a paused node in the survey of each job.
PAUSE_SECONDS = 13


def test_jobs_are_reported_together_if_a_node_returns_during_the_audit(start_cluster, tmp_path):
    cluster = start_cluster(3)
    cluster.stop_nodes()
    for path in cluster.directory.glob("node-*/node.toml"):
        config = re.sub(r"(?m)^failure_timeout_seconds.*", "", path.read_text())
        path.write_text("failure_timeout_seconds = 30\n" + config)
    cluster.start_nodes()
    cluster.run("generate", "random", "--states", 20, "-o", tmp_path / "input.dfa")
    names = [f"job-{index}" for index in range(5)]
    for name in names:
        cluster.run("upload", name, tmp_path / "input.dfa")
    wait_for_redundancy(cluster)

    paused_node_id = (get_cluster_status(cluster)["coordinator"] + 1) % 3
    with cluster.pause_node(paused_node_id):
        with ExitStack() as pauses:  # No node may repair from another in between.
            for node_id in {0, 1, 2} - {paused_node_id}:
                pauses.enter_context(cluster.pause_node(node_id))
            for directory in cluster.directory.glob("node-*/data/fragments"):
                shutil.rmtree(directory)
        time.sleep(PAUSE_SECONDS)
    unreadable_jobs = wait_until(lambda: get_cluster_status(cluster)["unreadable_jobs"])
    assert unreadable_jobs == [{"name": name, "data_status": "lost"} for name in names]

    # No node has restarted since the uploads, so no unmounted disk can hold them.
    remove_node(cluster, 2)


def test_audit_that_waited_for_a_paused_node_is_soon_repeated(tmp_path):
    pass_seconds = 30  # The survey of each job waits at least 3 s for the paused node.
    with MachineCluster(tmp_path, 3) as cluster:
        set_node_option(cluster, "failure_timeout_seconds", 3600)
        cluster.start_all()
        cluster.run("generate", "random", "--states", 20, "-o", tmp_path / "input.dfa")
        for index in range(16):
            cluster.run("upload", f"job-{index}", tmp_path / "input.dfa")
        wait_for_redundancy(cluster)
        paused_node_id, restarted_node_id = {0, 1, 2} - {get_cluster_status(cluster)["coordinator"]}
        cluster.processes[paused_node_id].send_signal(signal.SIGSTOP)
        cluster.stop_processes([restarted_node_id])
        cluster.start_processes([restarted_node_id])  # Starts the audit.
        time.sleep(pass_seconds)
        cluster.processes[paused_node_id].send_signal(signal.SIGCONT)
        resume_time = time.monotonic()
        wait_for_redundancy(cluster)
        assert time.monotonic() - resume_time < 2.5 * pass_seconds
