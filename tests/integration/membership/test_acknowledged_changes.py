"""`cluster add` and `cluster remove` succeed only once no tolerated fault can undo or need their change."""

import signal
import socket
import subprocess
from contextlib import ExitStack, contextmanager

from support.local_cluster import TIMEOUT_SECONDS, wait_until
from support.machine_cluster import MachineCluster
from support.small_disks import set_node_option


@contextmanager
def pause_nodes(cluster, node_ids):
    """Their etcd members continue."""
    for node_id in node_ids:
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
    yield
    for node_id in node_ids:
        cluster.processes[node_id].send_signal(signal.SIGCONT)


def get_node_states(cluster):
    return {node["id"]: node["state"] for node in cluster.get_status().get("nodes", [])}


def list_voters(cluster):
    return [node["id"] for node in cluster.get_status().get("nodes", []) if node["voter"]]


def test_power_failure_keeps_an_addition_and_its_removal(tmp_path):
    with MachineCluster(tmp_path, 1) as cluster:
        cluster.start_all()
        for command, argument, expected_state in (("add", cluster.get_host(1), "never-started"),
                                                  ("remove", 1, None)):
            cluster.run_operator(command, argument)
            cluster.stop_processes([0])
            cluster.simulate_reboot(0)
            cluster.start_processes([0])
            wait_until(lambda: cluster.get_job_code("job", 0) == 404)
            assert get_node_states(cluster).get(1) == expected_state


def test_addition_without_a_majority_of_the_members_changes_nothing(tmp_path):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        client_config = cluster.config_file.read_text()
        with pause_nodes(cluster, [1, 2]):
            assert "no majority" in cluster.run_operator("add", cluster.get_host(3), exit_code=1).stderr
        assert cluster.config_file.read_text() == client_config
        assert not (cluster.directory / "node-3").exists()
        wait_until(lambda: get_node_states(cluster) == dict.fromkeys(range(3), "healthy"))


def test_addition_avoids_the_etcd_of_a_minority(tmp_path):
    with MachineCluster(tmp_path, 11) as cluster:
        cluster.start_all()
        with pause_nodes(cluster, list_voters(cluster)[-5:]):
            cluster.run_operator("recover")
            wait_until(lambda: len(list_voters(cluster)) == 6)
            cluster.run_operator("add", cluster.get_host(11))
        wait_until(lambda: all(cluster.get_job_code("job", node_id) == 404 for node_id in range(11)))
        wait_until(lambda: get_node_states(cluster).get(11) == "never-started")


def test_commands_find_the_voters_behind_many_silent_nodes(tmp_path):
    """Node 0 is the only seed. Asking the silent nodes in turn takes longer than a command's timeout."""
    silent_ids, voter_ids = range(32), [32, 33]
    with MachineCluster(tmp_path, 1) as cluster, ExitStack() as listeners:
        cluster.start_all()
        cluster.add_nodes(34)
        cluster.start_processes(voter_ids)
        wait_until(lambda: list_voters(cluster) == [0, *voter_ids])
        cluster.stop_processes([0])
        wait_until(lambda: all(cluster.get_job_code("job", node_id) == 404 for node_id in voter_ids))
        for node_id in silent_ids:
            for port in (7401, 7402):  # The peer port and etcd's client port.
                listeners.enter_context(socket.create_server((cluster.get_host(node_id), port)))
        for command, argument in (("add", cluster.get_host(34)), ("remove", 1)):
            wait_until(lambda: cluster.run_operator(command, argument, exit_code=None).returncode == 0)


def test_removal_waits_while_the_majority_needs_the_node(tmp_path):
    with MachineCluster(tmp_path, 11) as cluster:
        set_node_option(cluster, "failure_timeout_seconds", 60)  # A retirement would end the wait.
        cluster.start_all()
        voters = list_voters(cluster)
        down_nodes = sorted(range(1, 11), key=voters.__contains__)[:5]
        cluster.stop_processes(down_nodes, signal.SIGTERM)

        def is_membership_the_only_obstacle():
            error = cluster.run_operator("remove", 0, "--timeout", 1, exit_code=1).stderr.splitlines()[-1]
            return "running: it is still a member" in error and f"node {down_nodes[0]} (down)" in error

        wait_until(is_membership_the_only_obstacle)
        cluster.start_processes(down_nodes[:1])
        cluster.run_operator("remove", 0)
        cluster.stop_processes([0])
        wait_until(lambda: cluster.get_job_code("job", down_nodes[0]) == 404)


def test_removal_outlasts_a_rebuild(tmp_path):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        cluster.stop_processes([2], signal.SIGTERM)  # The removal waits for it.
        with cluster.start_process("cluster", "remove", 1, "--directory", cluster.directory,
                                   stderr=subprocess.DEVNULL) as removal:
            wait_until(lambda: get_node_states(cluster).get(1) == "removed")
            error = cluster.run_operator("add", f"{cluster.get_host(1)}:7400", exit_code=2).stderr
            assert "node 1 has this address, and is being removed" in error
            cluster.run_operator("recover")
            cluster.start_processes([2])
            assert removal.wait(TIMEOUT_SECONDS) == 0
