"""The loss of many nodes, within and beyond the tolerance, and what the cluster reports about it."""

import shutil
import signal
import subprocess

import pytest
from support.cluster_steps import get_cluster_status, wait_for_redundancy
from support.local_cluster import wait_until


def kill_nodes(cluster, node_ids):
    for node_id in node_ids:
        cluster.signal_node(node_id, signal.SIGKILL)


def download_digest(cluster, name, directory):
    cluster.run("download", name, "-o", directory / "result.dfa", "--state-map", directory / "map.bin")
    return cluster.run_json("info", directory / "result.dfa")["digest"]


@pytest.mark.compute_bound
@pytest.mark.parametrize("lost_node_ids", [range(11), range(20, 31)], ids=["first", "last"])
def test_jobs_survive_the_loss_of_an_adjacent_third(start_cluster, small_input, lost_node_ids, tmp_path):
    cluster = start_cluster(31)
    inputs = {"large": small_input, **{f"tiny-{seed}": tmp_path / f"tiny-{seed}.dfa" for seed in range(4)}}
    for seed in range(4):
        cluster.run("generate", "random", "--states", 20, "--seed", seed, "-o", inputs[f"tiny-{seed}"])
    digests = {name: cluster.run_json("minimize", path, "-o", tmp_path / "expected.dfa")["digest"]
               for name, path in inputs.items()}
    for name, path in inputs.items():
        cluster.run("submit", f"complete-{name}", path, "--wait")
        cluster.run("upload", f"uploaded-{name}", path)

    kill_nodes(cluster, lost_node_ids)
    for name, path in inputs.items():
        cluster.run("submit", f"uploaded-{name}", "--wait", *cluster.make_digest_option(path))
        cluster.run("submit", f"new-{name}", path, "--workers", 3, "--wait")
        for prefix in ("complete", "uploaded", "new"):
            assert download_digest(cluster, f"{prefix}-{name}", tmp_path) == digests[name]
    status = wait_until(lambda: (status := get_cluster_status(cluster))["connected"] and status)
    assert (status["fully_redundant"], status["unreadable_jobs"]) == (False, [])

    for node_id in lost_node_ids:
        shutil.rmtree(cluster.directory / f"node-{node_id}/data/fragments")
    cluster.start_nodes()
    wait_for_redundancy(cluster)
    assert {(job["state"], job["data_status"]) for job in cluster.run_json("jobs")} == {("complete", None)}


@pytest.mark.compute_bound
def test_jobs_survive_the_destruction_of_a_scattered_minority(start_cluster, small_input, tmp_path):
    """The minority has no voter, so that only the stripe is tested."""
    cluster = start_cluster(19)
    digest = cluster.run_json("submit", "complete", small_input, "--wait")["digest"]
    lost_node_ids = [node["id"] for node in sorted(get_cluster_status(cluster)["nodes"],
                                                   key=lambda node: node["voter"])[:9]]
    cluster.run("upload", "uploaded", small_input)
    kill_nodes(cluster, lost_node_ids)

    cluster.run("submit", "uploaded", *cluster.make_digest_option(small_input))
    cluster.run("submit", "new", small_input, "--workers", 3)
    for name in ("complete", "uploaded", "new"):
        cluster.run("wait", name)
        assert download_digest(cluster, name, tmp_path) == digest


def test_lost_jobs_are_named_until_they_are_deleted(start_cluster, small_input, tmp_path):
    cluster = start_cluster(3)
    cluster.run("submit", "finished", small_input, "--wait")
    cluster.run("upload", "uploaded", small_input)
    cluster.stop_nodes()
    # No fragment is left that repair could notice.
    for directory in cluster.directory.glob("node-*/data/fragments"):
        shutil.rmtree(directory)
    cluster.start_nodes()
    assert not get_cluster_status(cluster)["fully_redundant"]

    status = wait_until(lambda: (status := get_cluster_status(cluster))["unreadable_jobs"] and status)
    assert status["unreadable_jobs"] == [{"name": "finished", "data_status": "lost"},
                                         {"name": "uploaded", "data_status": "lost"}]
    assert "Job finished: some of the result is lost" in cluster.run("cluster", "status").stdout
    assert "complete, data lost" in cluster.run("jobs").stdout
    assert b">complete</span>" not in cluster.send_request("GET", "/?job=finished").body
    for command in (("wait", "finished"), ("download", "finished", "-o", tmp_path / "result.dfa")):
        assert "some of the result is lost" in cluster.run(*command, exit_code=1).stderr
    metrics = cluster.read_metrics()
    assert (metrics["dfamin_unreadable_jobs"], metrics["dfamin_fully_redundant"]) == (2, 0)

    for name in ("finished", "uploaded"):
        cluster.run("delete", name)
    wait_for_redundancy(cluster)


@pytest.mark.compute_bound
def test_result_is_unreachable_until_its_nodes_return(start_cluster, small_input, tmp_path):
    cluster = start_cluster(13)
    digest = cluster.run_json("submit", "finished", small_input, "--wait")["digest"]
    nodes = sorted(get_cluster_status(cluster)["nodes"], key=lambda node: node["voter"])
    kill_nodes(cluster, [node["id"] for node in nodes[:8]])  # Five of the nine voters remain.
    wait_until(lambda: (get_cluster_status(cluster)["unreadable_jobs"]
                        == [{"name": "finished", "data_status": "unreachable"}]))
    assert "without nodes that are down" in " ".join(get_cluster_status(cluster)["problems"])
    error = cluster.run("status", "finished", "--retry-timeout", 30, exit_code=1).stderr
    assert "only 5 of 13 members" in error

    cluster.start_nodes()
    assert cluster.run_json("status", "finished")["data_status"] is None
    assert download_digest(cluster, "finished", tmp_path) == digest


def test_node_without_a_quorum_reports_no_health(start_cluster, small_input):
    cluster = start_cluster(5)
    cluster.run("submit", "finished", small_input, "--wait")
    wait_for_redundancy(cluster)
    assert cluster.read_metrics()['dfamin_jobs{state="complete"}'] == 1
    kill_nodes(cluster, [2, 3, 4])
    assert not cluster.run_json("cluster", "status", exit_code=1)["connected"]  # Before the lease expires.
    wait_until(lambda: not cluster.read_metrics()["dfamin_connected"])
    wait_until(lambda: not get_cluster_status(cluster)["connected"])

    status = cluster.run_json("cluster", "status", exit_code=1)
    assert [node["state"] for node in status["nodes"]] == 2 * ["no-quorum"] + 3 * ["silent"]
    assert status["coordinator"] is None and not any(node["healthy"] for node in status["nodes"])
    assert "Silent voters: node 2 (" in cluster.run("cluster", "status", exit_code=1).stdout
    metrics = cluster.read_metrics()
    assert metrics["dfamin_fully_redundant"] == 0
    assert not [name for name in metrics if name.startswith(("dfamin_job", "dfamin_healthy_nodes"))]
    page = cluster.send_request("GET", "/").body.decode()
    assert "No quorum, 2 of 5 nodes reply" in page and "Silent voters: node 2 (" in page
    assert "healthy" not in page


def test_wait_prints_no_status_from_before_an_outage(start_cluster, small_input):
    cluster = start_cluster(1)
    cluster.run("upload", "uploaded", small_input)
    with cluster.start_process("wait", "uploaded", "--timeout", 5, stdout=subprocess.PIPE,
                               stderr=subprocess.PIPE) as process:
        assert any("uploading" in line for line in process.stderr)
        kill_nodes(cluster, [0])
        output, errors = process.communicate()
    assert (process.returncode, output) == (1, "") and "the cluster is unavailable" in errors
