"""`cluster remove` returns once the running nodes have the node's data, and not before."""

import re
import shutil
import signal

from support.api_requests import post_json
from support.cluster_steps import remove_node
from support.local_cluster import wait_until
from support.upload_segments import PART, send_segment


def get_status(cluster):
    return cluster.run_json("cluster", "status", exit_code=None)


def wait_for_obstacle(cluster, node_id, pattern):
    wait_until(lambda: re.search(pattern, remove_node(cluster, node_id, "--timeout", 1, exit_code=1).stderr))


def download_result(cluster, name, directory):
    cluster.run("download", name, "-o", directory / "result.dfa")
    return (directory / "result.dfa").read_bytes()


def add_node_without_space(cluster):
    # The new node inherits a reserve that leaves it no space.
    config_file = cluster.directory / "node-0/node.toml"
    config = config_file.read_text()
    config_file.write_text("disk_reserve_mib = 100000000\n" + re.sub(r"(?m)^disk_reserve_mib.*", "", config))
    cluster.run("cluster", "add", "--directory", cluster.directory)
    cluster.node_count = 2
    config_file.write_text(config)


def stop_and_free_space(cluster):
    config_file = cluster.directory / "node-1/node.toml"
    config_file.write_text(re.sub(r"(?m)^disk_reserve_mib.*", "", config_file.read_text()))
    cluster.stop_nodes()


def start_removal_of_only_holder(start_cluster, input_file):
    """Returns a cluster whose node 0 is removed and dead, and has the only copy of a result and an upload."""
    cluster = start_cluster(1)
    cluster.run("submit", "finished", input_file, "--wait")
    cluster.run("upload", "uploaded", input_file)
    add_node_without_space(cluster)
    remove_node(cluster, 0, "--accept-data-loss", "--timeout", 1, exit_code=1)  # The next command revokes it.
    wait_for_obstacle(cluster, 0, "job finished, job uploaded are not yet on node 1.*disk is full")

    cluster.signal_node(0, signal.SIGKILL)
    wait_for_obstacle(cluster, 0, r"job finished, job uploaded cannot be read from node 0 \(down\)")
    assert wait_until(lambda: cluster.run_json("status", "finished")["data_status"]) == "unreachable"
    return cluster


def test_removal_waits_for_a_node_that_is_down_with_the_only_copy(start_cluster, small_input, tmp_path):
    cluster = start_removal_of_only_holder(start_cluster, small_input)
    stop_and_free_space(cluster)
    # At first, the node returns without its disk.
    fragment_directory = cluster.directory / "node-0/data/fragments"
    hidden_directory = fragment_directory.rename(cluster.directory / "hidden")
    cluster.start_nodes()
    wait_for_obstacle(cluster, 0, "job finished, job uploaded is lost, and may be on node 0")
    hidden_directory.replace(fragment_directory)
    remove_node(cluster, 0)
    cluster.run("submit", "uploaded", "--wait", *cluster.make_digest_option(small_input))
    assert download_result(cluster, "finished", tmp_path) == download_result(cluster, "uploaded", tmp_path)


def test_removal_waits_for_a_node_that_restarted_without_its_disk(start_cluster, small_input, tmp_path):
    cluster = start_cluster(1)
    cluster.run("submit", "finished", small_input, "--wait")
    cluster.run("cluster", "add", "--directory", cluster.directory)
    remove_node(cluster, 0)  # The fragments were not written to their holder, but have moved there.
    cluster.stop_nodes()
    fragment_directory = cluster.directory / "node-1/data/fragments"
    hidden_directory = fragment_directory.rename(cluster.directory / "hidden")
    cluster.start_nodes()
    cluster.run("cluster", "add", "--directory", cluster.directory)
    wait_until(lambda: cluster.run_json("status", "finished")["data_status"] == "lost")
    wait_for_obstacle(cluster, 1, "job finished is lost, and may be on node 1;")
    hidden_directory.replace(fragment_directory)
    remove_node(cluster, 1)
    download_result(cluster, "finished", tmp_path)


def test_each_unmounted_node_waits_until_its_own_loss_is_accepted(start_cluster, small_input):
    cluster = start_cluster(5)
    cluster.run("upload", "uploaded", small_input)  # No single node has enough fragments to restore it.
    wait_until(lambda: get_status(cluster)["fully_redundant"])
    cluster.stop_nodes()
    fragment_directories = [cluster.directory / f"node-{node_id}/data/fragments" for node_id in range(5)]
    for node_id, directory in enumerate(fragment_directories):
        directory.rename(cluster.directory / f"hidden-{node_id}")
    cluster.start_nodes()
    wait_for_obstacle(cluster, 4, "job uploaded is lost, and may be on node 0, node 1")
    remove_node(cluster, 4, "--accept-data-loss")
    wait_for_obstacle(cluster, 3, "job uploaded is lost, and may be on node 0, node 1")

    # Only two disks return, and the job needs both.
    cluster.stop_nodes()
    for node_id in (2, 3):
        (cluster.directory / f"hidden-{node_id}").replace(fragment_directories[node_id])
    cluster.node_count = 4
    cluster.start_nodes()
    remove_node(cluster, 3)
    cluster.run("submit", "uploaded", "--wait", *cluster.make_digest_option(small_input))


def test_unfinished_part_holds_up_a_removal_and_is_not_finished_once_lost(start_cluster):
    cluster = start_cluster(1)
    job_id = cluster.run_json("create", "partial")["job_id"]

    def send_part():
        checksum, receipt = send_segment(cluster, "partial", job_id, 0, [3, 0, 2, 1])
        return {"range": PART, "checksum": checksum, "receipts": [receipt], "members": [],
                "hash": receipt["hash"]}

    part = send_part()
    wait_until(lambda: cluster.run_json("status", "partial")["uploaded_state_count"])
    add_node_without_space(cluster)
    wait_for_obstacle(cluster, 0, "disk is full")
    cluster.signal_node(0, signal.SIGKILL)
    wait_for_obstacle(cluster, 0, r"job partial cannot be read from node 0 \(down\)")
    remove_node(cluster, 0, "--accept-data-loss")
    stop_and_free_space(cluster)
    cluster.node_count = 1
    cluster.start_nodes()
    refusal = post_json(cluster, "partial", f"parts?job_id={job_id}", [part], 422)
    assert "repeat the upload" in refusal["error"]
    post_json(cluster, "partial", f"parts?job_id={job_id}&current_client=1", [part], 410)
    post_json(cluster, "partial", f"parts?job_id={job_id}", [send_part()])
    cluster.run("submit", "partial", "--wait", "--job-id", job_id)


def test_accepted_loss_ends_a_removal_and_blocks_no_other(start_cluster, small_input):
    cluster = start_removal_of_only_holder(start_cluster, small_input)
    remove_node(cluster, 0, "--accept-data-loss")
    wait_until(lambda: cluster.run_json("status", "finished")["data_status"] == "lost")
    cluster.run("cluster", "add", "--directory", cluster.directory)
    remove_node(cluster, 1)


def test_removal_beside_dead_nodes_rebuilds_on_running_ones(start_cluster, small_input, tmp_path):
    cluster = start_cluster(7)
    cluster.run("submit", "finished", small_input, "--wait")
    cluster.run("upload", "uploaded", small_input)
    expected = download_result(cluster, "finished", tmp_path)
    wait_until(lambda: get_status(cluster)["fully_redundant"])
    for node_id in (0, 1):
        cluster.signal_node(node_id, signal.SIGKILL)
    for node_id in (6, 1):
        remove_node(cluster, node_id)

    # Two of five members are a tolerated loss, from now on.
    cluster.stop_nodes()
    for node_id in (0, 2, 3):
        shutil.rmtree(cluster.directory / f"node-{node_id}/data/fragments")
    cluster.node_count = 5
    cluster.start_nodes()
    cluster.run("submit", "uploaded", "--wait", *cluster.make_digest_option(small_input))
    assert [download_result(cluster, name, tmp_path) for name in ("finished", "uploaded")] == 2 * [expected]
