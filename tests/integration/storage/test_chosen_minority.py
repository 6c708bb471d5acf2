"""Above 31 nodes, a minority can be a whole stripe. Accepted jobs survive it by their wide copies."""

import shutil
import signal

import pytest
from support.cluster_steps import get_cluster_status, wait_for_redundancy
from support.job_steps import complete_job, hold_job
from support.local_cluster import wait_until

NODE_COUNT = 33
# All but one node of the first stripe, which leaves most voters, and the second stripe.
MINORITIES = (range(2, NODE_COUNT, 2), range(1, NODE_COUNT, 2))


def assert_downloads(cluster, name, digest):
    cluster.run("download", name, "-o", cluster.directory / "result.dfa")
    assert cluster.run_json("info", cluster.directory / "result.dfa")["digest"] == digest


@pytest.mark.compute_bound
def test_jobs_survive_the_disks_of_each_stripe(start_cluster, small_input):
    cluster = start_cluster(NODE_COUNT)
    _, digest = complete_job(cluster, "complete", small_input)
    pause, _ = hold_job(cluster, "accepted", small_input, phase="rounds", is_save=True)
    with pause:
        for node_ids in MINORITIES:
            wait_for_redundancy(cluster)
            for node_id in node_ids:
                cluster.signal_node(node_id, signal.SIGKILL)
            # The second minority has most voters.
            if node_ids == MINORITIES[0]:
                assert_downloads(cluster, "complete", digest)
            cluster.stop_nodes()
            for node_id in node_ids:
                shutil.rmtree(cluster.directory / f"node-{node_id}/data/fragments")
            cluster.start_nodes()
    cluster.run("wait", "accepted")
    for name in ("complete", "accepted"):
        assert_downloads(cluster, name, digest)
    assert get_cluster_status(cluster)["unreadable_jobs"] == []

    wait_for_redundancy(cluster)
    assert list(cluster.directory.glob("node-*/data/fragments/*-wide.pack"))
    for name in ("complete", "accepted"):
        cluster.run("delete", name)
    wait_until(lambda: not list(cluster.directory.glob("node-*/data/fragments/*.pack")))
