"""What a cluster does and reports when the files of its nodes change."""

import shutil

from local_cluster import wait_until


def get_status(cluster):
    status = cluster.run_json("cluster", "status", exit_code=None)
    assert status["fully_redundant"] or status["problems"]
    return status


def start_with_result(start_cluster, input_file):
    cluster = start_cluster(3)
    cluster.run("submit", "finished", input_file, "--wait")
    wait_until(lambda: get_status(cluster)["fully_redundant"])
    return cluster


def list_result_packs(cluster, node_id="*"):
    return list(cluster.directory.glob(f"node-{node_id}/data/fragments/*-2-*.pack"))


def test_packs_deleted_on_running_nodes_are_rebuilt_without_a_read(start_cluster, small_input, tmp_path):
    cluster = start_with_result(start_cluster, small_input)
    for node_id in range(3):
        shutil.rmtree(cluster.directory / f"node-{node_id}/data/fragments", ignore_errors=True)
        wait_until(lambda: list_result_packs(cluster, node_id) and get_status(cluster)["fully_redundant"])
    cluster.run("download", "finished", "-o", tmp_path / "result.dfa")


def test_newer_and_unreadable_packs_are_not_lost(start_cluster, small_input, tmp_path):
    cluster = start_with_result(start_cluster, small_input)
    cluster.stop_nodes()
    contents = {path: path.read_bytes() for path in list_result_packs(cluster)}
    for path, content in contents.items():
        path.write_bytes(content.replace(b"DFAFRAG1", b"DFAFRAG2"))
    cluster.start_nodes()

    def is_unreachable(expected_reason):
        status = cluster.run_json("status", "finished")
        assert status["data_status"] != "lost"
        return status["data_status"] == "unreachable" and expected_reason in status["reason"]

    wait_until(lambda: is_unreachable("has version 2, expected 1"))
    download = ("download", "finished", "-o", tmp_path / "result.dfa")
    assert "has version 2, expected 1" in cluster.run(*download, "--retry-timeout", 1, exit_code=1).stderr

    replacement = cluster.directory / "replacement"
    for path in contents:
        replacement.symlink_to(path)  # A loop, which not even root can open.
        replacement.replace(path)
    wait_until(lambda: is_unreachable("cannot read"))

    for path in list_result_packs(cluster, 2):
        replacement.write_bytes(contents[path])
        replacement.replace(path)
    wait_until(lambda: get_status(cluster)["fully_redundant"])
    cluster.run(*download)


def test_node_exits_when_its_data_directory_is_replaced(start_cluster, small_input):
    cluster = start_with_result(start_cluster, small_input)
    node_directory = cluster.directory / "node-2"
    (node_directory / "data").rename(node_directory / "hidden")
    wait_until(lambda: get_status(cluster)["nodes"][2]["state"] == "down")
    assert "event=data_directory_replaced" in (node_directory / "node.log").read_text()
    cluster.start_nodes()
    wait_until(lambda: get_status(cluster)["fully_redundant"])
    assert list_result_packs(cluster, 2)
