"""An operator's procedure that follows or interrupts another."""

import json
import shutil
import signal

import pytest
from support.cluster_steps import assert_waits, replace_directory, request_recovery
from support.etcd_faults import occupy_etcd_port
from support.job_steps import assert_downloads, complete_job
from support.local_cluster import run_program, wait_until
from support.machine_cluster import MachineCluster, edit_state_file


def add_node(cluster, node_id):
    cluster.run_operator("add", cluster.get_host(node_id), *cluster.options)
    cluster.start_processes([node_id])


def back_up_nodes(cluster):
    cluster.stop_processes(cluster.processes, signal.SIGTERM)
    for node_id in range(cluster.node_count):
        replace_directory(cluster.get_machine(node_id) / "data", cluster.root / f"backup-{node_id}")


def restore_nodes(cluster):
    cluster.stop_processes(cluster.processes)
    for node_id in range(cluster.node_count):
        replace_directory(cluster.root / f"backup-{node_id}", cluster.get_machine(node_id) / "data")


@pytest.mark.parametrize("keeps_other_files", [False, True])
def test_restore_cancels_an_unfinished_recovery(tmp_path, small_input, keeps_other_files):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        _, digest = complete_job(cluster, "job", small_input)
        back_up_nodes(cluster)
        cluster.start_all()
        cluster.stop_processes(range(3))
        request_recovery(cluster, 0)
        if keeps_other_files:  # Like `rsync --archive`.
            run_program("cp", "--archive", "-T", tmp_path / "backup-0", cluster.get_machine(0) / "data")
        else:
            restore_nodes(cluster)
        cluster.start_processes([0])
        assert_waits(cluster, 0, "may be out of date")
        assert keeps_other_files or "event=rebuild_started" not in cluster.read_log(0)
        cluster.start_all()
        assert_downloads(cluster, "job", digest)


def test_recovery_outranks_the_earlier_voter_list(tmp_path):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        survivor = (cluster.get_status()["coordinator"] + 1) % 3
        cluster.stop_processes(range(3))
        for node_id in {0, 1, 2} - {survivor}:
            shutil.rmtree(cluster.get_machine(node_id) / "data")
        request_recovery(cluster, survivor)
        cluster.start_all()
        state_file = cluster.get_machine(survivor) / "data/cluster/state.json"
        wait_until(lambda: len(json.loads(state_file.read_text())["voters"]["addresses"]) == 3)
        cluster.stop_processes([survivor])
        assert cluster.run_json("jobs", "--retry-timeout", 120) == []


def test_added_node_finds_a_survivor_that_is_being_removed(tmp_path):
    with MachineCluster(tmp_path, 1) as cluster, occupy_etcd_port(cluster, 1):
        cluster.start_all()
        add_node(cluster, 1)
        cluster.run_operator("wait", "--min-nodes", 2)
        cluster.run_operator("remove", 0, "--timeout", 0, exit_code=1)
        cluster.run_operator("add", cluster.get_host(2), *cluster.options)
        cluster.stop_processes([1])  # Node 0 is the only voter, as after a recovery.
        cluster.start_processes([2])
        wait_until(lambda: "registered at revision" in cluster.read_log(2))
        cluster.start_processes([1])  # Without it, the members are no majority.
        wait_until(lambda: cluster.get_job_code("unknown", 2) == 404)


@pytest.mark.parametrize("procedure", ["add", "restore"])
def test_removed_machine_serves_again(tmp_path, procedure):
    with MachineCluster(tmp_path, 2) as cluster:
        cluster.start_all()
        back_up_nodes(cluster)
        cluster.start_all()
        cluster.run_operator("remove", 1)
        wait_until(lambda: "refuses all requests" in cluster.read_log(1))
        cluster.stop_processes([1])
        if procedure == "restore":
            restore_nodes(cluster)
        else:
            cluster.run_operator("add", cluster.get_host(1), *cluster.options)
            shutil.rmtree(cluster.get_machine(1) / "data")
            shutil.copytree(cluster.directory / "node-2", cluster.get_machine(1), dirs_exist_ok=True)
        cluster.start_all()
        wait_until(lambda: cluster.get_job_code("unknown", 1) == 404)


def test_reinstalled_node_with_an_old_disk_waits_for_the_added_nodes(tmp_path):
    with MachineCluster(tmp_path, 1, "--data-directory", tmp_path / "disk") as cluster:
        cluster.start_all()
        wait_until(lambda: list(tmp_path.glob("disk/node-0/cluster/state.json")))
        cluster.stop_processes([0], signal.SIGTERM)
        (tmp_path / "disk").rename(tmp_path / "snapshot")  # A snapshot keeps the inodes.
        replace_directory(tmp_path / "snapshot", tmp_path / "disk")
        cluster.start_all()
        cluster.grow_to(3)
        cluster.stop_processes(range(3))
        shutil.copytree(cluster.directory / "node-0", cluster.get_machine(0), dirs_exist_ok=True)
        shutil.rmtree(tmp_path / "disk")
        (tmp_path / "snapshot").rename(tmp_path / "disk")
        with edit_state_file(tmp_path / "disk/node-0.run/seal.json") as seal:
            seal["boot_id"] = "previous"
        cluster.start_processes([0])
        assert_waits(cluster, 0, "later nodes [1, 2]")
        cluster.start_all()


def test_restore_does_not_wait_for_an_added_node_that_never_started(tmp_path):
    with MachineCluster(tmp_path, 2) as cluster:
        cluster.start_all()
        cluster.run_operator("add", cluster.get_host(2), *cluster.options)
        back_up_nodes(cluster)
        shutil.copytree(cluster.directory / "node-0", cluster.get_machine(0), dirs_exist_ok=True)
        restore_nodes(cluster)
        cluster.start_processes(range(2))
        assert_waits(cluster, 0, "later nodes [2]")
        cluster.run_operator("wait", "--min-nodes", 2)


def test_missing_vote_is_in_the_status_and_the_metrics(tmp_path):
    with MachineCluster(tmp_path, 1) as cluster, occupy_etcd_port(cluster, 1):
        cluster.start_all()
        cluster.write_client_config(tmp_path / "client.toml", cluster.get_address(0))
        add_node(cluster, 1)
        cluster.wait_for_problem("without a vote: node 1", "--config", tmp_path / "client.toml")
        assert b"dfamin_fully_redundant 0" in cluster.send_request("GET", "/metrics", node_id=1).body
