"""What a cluster does and reports when the files of its nodes change."""

import os
import re
import shutil
import struct

import pytest
from support.job_steps import wait_for_status
from support.local_cluster import run_program, wait_until
from support.pause_points import JobPause
from xxhash import xxh3_64_intdigest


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


def describe_files(directories):
    return {path: (path.stat().st_ino, path.stat().st_ctime_ns)
            for directory in directories for path in (directory, *directory.rglob("*"))}


@pytest.mark.parametrize("names", [("data", "run"), ("run",)], ids="-".join)
def test_node_changes_nothing_in_directories_that_replace_its_own(start_cluster, small_input, names):
    cluster = start_with_result(start_cluster, small_input)
    directories = [cluster.directory / "node-2" / name for name in names]
    with cluster.pause_node(2):
        for directory in directories:
            shutil.copytree(directory.rename(directory.with_suffix(".hidden")), directory,
                            ignore=shutil.ignore_patterns("*.tmp"))
        expected_files = describe_files(directories)
        etcd_process_id = run_program("pgrep", "--parent", str(cluster.get_process_id(2)), "etcd").strip()
        etcd_directory = os.readlink(f"/proc/{etcd_process_id}/cwd")
    # The node runs for another second, in which it stores records and fragments.
    cluster.run("submit", "later", small_input, "--wait")
    wait_until(lambda: get_status(cluster)["nodes"][2]["state"] == "down")
    assert describe_files(directories) == expected_files
    log = (cluster.directory / "node-2/node.log").read_text()
    assert f"event=data_directory_replaced path={directories[0]}" in log
    assert "/proc/self" not in log
    assert etcd_directory.endswith("data.hidden" if "data" in names else "data")


def raise_pack_version(content):
    return content.replace(b"DFAFRAG1", b"DFAFRAG2")


def raise_slice_table_version(content):
    """Requires that each fragment is a whole segment."""
    content = bytearray(content)
    for start in [match.start() for match in re.finditer(b"DFAFRAG1", content)]:
        size, _, identity = struct.unpack_from("<3Q", content, start + 40)
        payload = start + 64 + 8 * -(-size // 4096)
        content[payload] = 2
        first_block = bytes(content[payload:payload + min(size, 4096)])
        seed = identity ^ 0xE220A8397B1DCDAF  # mix_bits of the block index 0.
        struct.pack_into("<Q", content, start + 64, xxh3_64_intdigest(first_block, seed))
    return content


@pytest.mark.parametrize("raise_version", [raise_pack_version, raise_slice_table_version])
def test_checkpoint_of_a_newer_release_stalls_its_job(start_cluster, small_input, raise_version):
    cluster = start_cluster(1)
    pause = JobPause("job", phase="rounds", min_round=1, is_save=True)
    cluster.run("submit", "job", small_input)
    pause.wait_until_reached(cluster)
    cluster.stop_nodes()
    contents = {path: path.read_bytes() for path in cluster.directory.glob("*/data/fragments/*-4-?.pack")}
    for path, content in contents.items():
        path.write_bytes(raise_version(content))
    cluster.start_nodes()
    stalled = wait_for_status(cluster, "job", lambda job: job["state"] == "stalled" or job["attempt"] > 1)
    assert stalled["attempt"] == 1 and "version 2, expected 1" in stalled["reason"]

    cluster.stop_nodes()
    for path, content in contents.items():
        assert path.read_bytes() == raise_version(content)
        path.write_bytes(content)
    pause.release_job()
    cluster.start_nodes()
    resumed = cluster.run_json("wait", "job")
    assert resumed["attempt"] == 1 and resumed["committed_round"] > stalled["committed_round"]
