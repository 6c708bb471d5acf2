"""A majority of the members replaces an etcd that has stopped working, and no other."""

import os
import shutil
import signal

from support.etcd_faults import (destroy_etcd, hide_restoration, occupy_etcd_port, restore_directories,
                                 save_databases)
from support.job_steps import assert_downloads, complete_job
from support.local_cluster import wait_until
from support.machine_cluster import MachineCluster

FAILING_IMPORT_SCRIPT = 'case "$*" in *etcd-import*) exit 1; esac; exec etcd "$@"'


def test_quorum_returns_if_a_voter_is_emptied_while_a_rebooted_one_rejoins(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        _, digest = complete_job(cluster, "job", small_input)
        cluster.stop_processes([0], signal.SIGTERM)
        cluster.simulate_reboot(0)
        with occupy_etcd_port(cluster, 0):  # Its new member cannot start yet.
            cluster.start_processes([0])
            wait_until(lambda: "removed this node's etcd member" in cluster.read_log(0))
            cluster.stop_processes([1])
        shutil.rmtree(cluster.get_machine(1) / "data")
        cluster.start_all()
        assert_downloads(cluster, "job", digest)


def test_power_failure_needs_no_node_that_was_removed(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        _, digest = complete_job(cluster, "job", small_input)
        for node_id in (2, 1):
            cluster.run_operator("remove", node_id)
            cluster.stop_processes([node_id])
        wait_until(lambda: cluster.get_job_code("job", 0) == 200)
        cluster.stop_processes([0])
        cluster.simulate_reboot(0)
        cluster.start_processes([0])
        assert_downloads(cluster, "job", digest)


def test_failed_start_of_the_new_etcd_leaves_the_old_one_working(tmp_path):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.wrap_etcd(range(3), FAILING_IMPORT_SCRIPT)
        cluster.start_all()
        assert "cannot rebuild etcd" in cluster.run_operator("recover", exit_code=1).stderr
        wait_until(lambda: cluster.get_job_code("job", 0) == 404)


def test_nodes_without_a_runtime_directory_leave_etcd_working(tmp_path):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        for node_id in range(3):
            (cluster.get_machine(node_id) / "run").rename(tmp_path / "run")
            wait_until(lambda: shutil.rmtree(tmp_path / "run", ignore_errors=True)
                       or not (tmp_path / "run").exists())  # The node may be writing a file.
        assert "restart the node" in cluster.run_operator("recover", exit_code=1).stderr
        wait_until(lambda: cluster.get_job_code("job", 0) == 404)


def test_nodes_that_cannot_start_etcd_leave_the_rebuild_to_a_later_one(tmp_path):
    with MachineCluster(tmp_path, 7) as cluster:
        cluster.wrap_etcd(range(6), FAILING_IMPORT_SCRIPT)
        cluster.start_all()
        destroy_etcd(cluster)
        cluster.start_processes(range(7))
        wait_until(lambda: cluster.get_job_code("job", 0) == 404)


def test_member_that_has_yet_to_register_after_a_rebuild_is_not_down(tmp_path):
    barrier_file = tmp_path / "barrier"
    with MachineCluster(tmp_path, 5) as cluster:
        cluster.wrap_etcd(range(5), f"""case "$*" in *etcd-import* | --version) ;;
            *) while [ -e "{barrier_file}" ]; do sleep 0.1; done; esac; exec etcd "$@\"""")
        cluster.start_all()
        destroy_etcd(cluster)
        cluster.postpone_rebuilds()  # The registrations then get two minutes.
        barrier_file.touch()
        cluster.start_processes(range(4))
        wait_until(cluster.count_rebuilds)
        paused_id = 2 if "event=rebuild_finished" in cluster.read_log(3) else 3
        cluster.processes[paused_id].send_signal(signal.SIGSTOP)
        barrier_file.unlink()
        status = wait_until(lambda: (status := cluster.get_status()).get("connected") and status)
        states = [node["state"] for node in status["nodes"]]
        assert states[paused_id] == "joining" and states.index("down") == 4
        assert wait_until(lambda: cluster.read_metrics().get("dfamin_down_nodes")) == 1
        cluster.processes[paused_id].send_signal(signal.SIGCONT)
        wait_until(lambda: "event=registrations_ended healthy_node_count=4" in cluster.read_log(0))


def test_etcd_that_has_lost_revisions_is_replaced(tmp_path, small_input):
    with MachineCluster(tmp_path, 1) as cluster:
        cluster.start_all()
        save_databases(cluster)
        _, digest = complete_job(cluster, "job", small_input)
        restore_directories(cluster)
        cluster.start_processes([0])
        wait_until(cluster.count_rebuilds)
        assert_downloads(cluster, "job", digest)


def test_store_that_has_missed_a_rebuild_does_not_revive_the_old_etcd(tmp_path, small_input):
    """Node 1 promises, and then forgets that. With node 2, it has a quorum of the old etcd."""
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        complete_job(cluster, "job", small_input)
        cluster.stop_processes([1, 2], signal.SIGTERM)
        shutil.copytree(cluster.get_machine(1), tmp_path / "image")
        cluster.start_processes([1])
        cluster.run_operator("recover")
        cluster.run("delete", "job")
        cluster.stop_processes([0, 1])
        shutil.rmtree(cluster.get_machine(1))
        os.rename(tmp_path / "image", cluster.get_machine(1))
        hide_restoration(cluster.get_machine(1))  # Only of the etcd directory.
        cluster.start_processes([1, 2])
        cluster.wait_for_problem("node 1: it was rebooted, restored or emptied")
        assert {cluster.get_job_code("job", node_id) for node_id in (1, 2)} == {503}
        cluster.start_processes([0])
        assert wait_until(lambda: {cluster.get_job_code("job", 2)} - {0, 503}) == {404}
