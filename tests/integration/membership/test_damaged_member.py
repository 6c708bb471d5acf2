"""One damaged etcd member of three changes no answer, and is replaced."""

import re
import signal
import struct

import pytest
from support.etcd_faults import DAMAGES
from support.local_cluster import wait_until
from support.machine_cluster import MachineCluster, edit_state_file


def store_damaged_upload(cluster, input_file, damage):
    """Uploads a job, stops all nodes, and damages the database of node 0."""
    cluster.start_all()
    cluster.run("upload", "job", input_file)
    cluster.call_etcd(0, "kv/range", {"key": "eA=="})  # Waits until the member has the upload.
    cluster.stop_processes(cluster.processes, signal.SIGTERM)
    database = cluster.get_machine(0) / "data/etcd/member/snap/db"
    content = database.read_bytes()
    assert DAMAGES[damage](content) != content
    with open(database, "r+b") as file:
        file.write(DAMAGES[damage](content))


@pytest.mark.parametrize("damage", DAMAGES)
def test_damaged_member_changes_no_answer(tmp_path, small_input, damage):
    with MachineCluster(tmp_path, 3) as cluster:
        store_damaged_upload(cluster, small_input, damage)

        cluster.postpone_rebuilds()
        # No third member can decide between these two.
        cluster.start_processes([0, 1])
        wait_until(lambda: cluster.call_etcd(0, "kv/range", {"key": "eA=="}))
        for node_id in (0, 1):
            cluster.write_client_config(tmp_path / "client.toml", cluster.get_address(node_id))
            result = cluster.run("submit", "job", "--retry-timeout", 3, "--config", tmp_path / "client.toml",
                                 *cluster.make_digest_option(small_input), exit_code=None)
            assert result.returncode == 1, result.stderr

        cluster.start_processes([2])
        cluster.run("submit", "job", "--wait", "--retry-timeout", 200,
                    *cluster.make_digest_option(small_input))
        if damage != "missing_part":  # The members do not compare the records of parts.
            wait_until(lambda: "joining etcd as a learner" in cluster.read_log(0))
        cluster.start_all()
        for node_id in range(3):
            wait_until(lambda: cluster.get_job_code("job", node_id) == 200)
            assert "event=services_restarting" not in cluster.read_log(node_id)
            assert cluster.read_saved_revision(node_id) < 1 << 20


def test_rebooted_voter_starts_beside_two_members_that_differ(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        store_damaged_upload(cluster, small_input, "missing_job")
        cluster.simulate_reboot(2)
        cluster.start_processes([0, 1])
        wait_until(lambda: cluster.call_etcd(0, "kv/put", {"key": "eA=="}))  # Node 2 has the shortest log.
        cluster.start_processes([2])
        wait_until(lambda: cluster.get_job_code("job", 1) == 200)


def test_damaged_state_files_neither_stop_a_node_nor_spread(tmp_path):
    with MachineCluster(tmp_path, 3) as cluster:
        paths = [cluster.get_machine(node_id) / "data/cluster/state.json" for node_id in range(3)]
        cluster.start_all()
        wait_until(lambda: all(path.exists() for path in paths))
        cluster.stop_processes(range(3))
        paths[0].write_text(paths[0].read_text().replace('"revision": ', '"revision": 7777777'))
        with edit_state_file(paths[1]) as state:
            state["voters"]["revision"] = 7777777
        with edit_state_file(paths[2]) as state:
            del state["voters"]["addresses"][0]["host"]
        with edit_state_file(cluster.get_machine(2) / "data/etcd/members.json") as members:
            del members["bootstrap_token"]
        cluster.start_processes(range(3))
        cluster.run_operator("wait", "--min-nodes", 3)
        wait_until(lambda: not any(": 7777777" in path.read_text() for path in paths))


def test_status_names_a_voter_whose_member_cannot_start(tmp_path):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        cluster.stop_processes([2], signal.SIGTERM)
        hung_etcd = tmp_path / "hung-etcd"
        hung_etcd.write_text('#!/bin/sh\n[ "$1" = --version ] && exec etcd "$1"\nexec sleep infinity\n')
        hung_etcd.chmod(0o700)
        config_file = cluster.get_machine(2) / "node.toml"
        config_file.write_text(config_file.read_text().replace("'etcd'", f"'{hung_etcd}'"))
        cluster.start_processes([2])
        assert "node 2 (" in cluster.wait_for_problem("Voters without a vote")
        wait_until(lambda: "the etcd member has exited" in cluster.read_log(2))


def test_flipped_version_of_a_state_file_does_not_stop_its_node(tmp_path):
    with MachineCluster(tmp_path, 1) as cluster:
        cluster.start_all()
        path = cluster.get_machine(0) / "data/cluster/state.json"
        wait_until(path.exists)
        cluster.stop_processes([0])
        path.write_text(path.read_text().replace('"version": 2', '"version": 3'))
        cluster.start_processes([0])
        wait_until(lambda: cluster.processes[0].poll() is not None or cluster.get_job_code("job", 0) == 404)
        exit_code = cluster.processes[0].poll()
        if exit_code is not None:
            del cluster.processes[0]
        assert exit_code is None


def test_damaged_member_votes_while_the_quorum_needs_it(tmp_path, small_input):
    with MachineCluster(tmp_path, 5) as cluster:
        store_damaged_upload(cluster, small_input, "missing_job")
        cluster.start_processes(range(3))
        cluster.wait_for_problem("damaged etcd database: node 0 (")
        cluster.run("submit", "job", "--wait", *cluster.make_digest_option(small_input))
        cluster.stop_processes([0])
        cluster.start_processes([0, 3])
        wait_until(lambda: "its database is damaged" in cluster.read_log(0))


def add_free_pages(database, size):
    """Raises the page count in both meta pages of a bbolt file. Their checksum is FNV-1a."""
    with open(database, "r+b") as file:
        page_size, = struct.unpack_from("<I", file.read(28), 24)
        for offset in (16, page_size + 16):
            file.seek(offset)
            meta = bytearray(file.read(56))
            struct.pack_into("<Q", meta, 40, size // page_size)
            checksum = 0xcbf29ce484222325
            for byte in meta:
                checksum = (checksum ^ byte) * 0x100000001b3 % (1 << 64)
            file.seek(offset)
            file.write(meta + struct.pack("<Q", checksum))
        file.truncate(size)


def test_damage_check_precedes_compaction_and_defragmentation(tmp_path, small_input):
    def is_damage_found_first(root):
        root.mkdir()
        with MachineCluster(root, 3) as cluster:
            store_damaged_upload(cluster, small_input, "missing_job")
            add_free_pages(cluster.get_machine(0) / "data/etcd/member/snap/db", 1 << 30)
            cluster.start_processes([1, 2])
            cluster.run_operator("wait", "--min-nodes", 2)
            cluster.start_processes([0])
            event = wait_until(lambda: re.search("is damaged|defragmenting etcd", cluster.read_log(0)))
            return event[0] == "is damaged"

    # A check that times out is repeated only after the maintenance. In the wrong order, no attempt passes.
    assert any(is_damage_found_first(tmp_path / str(attempt)) for attempt in range(4))
