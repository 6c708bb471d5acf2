"""Above 31 nodes, a minority can be a whole stripe. Accepted jobs survive it by their wide copies."""

import shutil
import signal

import pytest
from support.cluster_steps import get_cluster_status, wait_for_redundancy
from support.earlier_releases import run_old_client
from support.job_steps import complete_job, hold_job
from support.local_cluster import LocalCluster, wait_until
from support.small_automata import write_text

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


def count_wide_bytes(cluster):
    return sum(path.stat().st_size for path in cluster.directory.glob("node-*/data/fragments/*-2-*wide.pack"))


@pytest.mark.compute_bound
def test_names_that_a_complete_job_adopts_get_a_wide_copy(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # Release 0.3.0 writes the names to job.syms.
    path = write_text(tmp_path / "input.att", "".join(f"0 1 {symbol}\n" for symbol in "abcd") + "1\n")
    cluster = LocalCluster(tmp_path / "cluster", NODE_COUNT)
    try:
        for arguments in (("cluster", "up", "--nodes", NODE_COUNT, "--threads", 1,
                           "--directory", cluster.directory),
                          ("submit", "job", path, "--wait"),
                          ("cluster", "down", "--directory", cluster.directory)):
            run_old_client(cluster, *arguments, release="0.3.0")
        cluster.start_nodes()
        wait_for_redundancy(cluster)
        previous_bytes = count_wide_bytes(cluster)
        cluster.run("submit", "job", path)
        wait_for_redundancy(cluster)
        assert count_wide_bytes(cluster) > previous_bytes > 0
    finally:
        cluster.stop_nodes()
