"""A removed node that keeps running takes no part in its cluster."""

import re
import shutil

import pytest
from support.earlier_releases import MISSING_BINARY_MESSAGE, PREVIOUS_BINARY
from support.local_cluster import BINARY, run_program, wait_until
from support.machine_cluster import MachineCluster


def test_removed_nodes_refuse_every_request_and_their_members_stop_cleanly(tmp_path):
    with MachineCluster(tmp_path, 4) as cluster:
        cluster.start_all()
        old_config = cluster.config_file.read_text()
        old_token = cluster.load_config()["token"]
        cluster.stop_processes([3])
        for node_id in (3, 2, 1):
            cluster.run_operator("remove", node_id)
        cluster.run_operator("add", cluster.get_host(4))
        shutil.copytree(cluster.directory / "node-4", cluster.get_machine(4))
        cluster.run_operator("remove", 4)
        cluster.start_processes([3, 4])
        for node_id in range(1, 5):
            wait_until(lambda: "is removed from the cluster" in cluster.read_log(node_id))
            assert not re.search("^panic", cluster.read_log(node_id), re.M)
            for method, target in ("DELETE", "/v1/jobs/job"), ("GET", "/v1/cluster"), ("GET", "/metrics"):
                assert cluster.send_request(method, target, node_id=node_id).status == 503
        wait_until(lambda: [node["id"] for node in cluster.get_status()["nodes"] if node["has_lease"]] == [0])

        config_file = cluster.get_machine(0) / "node.toml"
        config_file.write_text(config_file.read_text().replace(old_token, "f" * 64))
        wait_until(lambda: cluster.get_job_code("job", 0) == 401)
        (tmp_path / "client.toml").write_text(old_config.replace(old_token, "f" * 64))
        for _ in range(10):
            cluster.run("jobs", "--config", tmp_path / "client.toml")

        cluster.stop_processes(cluster.processes)
        cluster.start_processes([1])
        wait_until(lambda: cluster.get_job_code("job", 1))
        assert cluster.send_request("GET", "/v1/cluster", node_id=1).status == 503


@pytest.mark.skipif(not PREVIOUS_BINARY, reason=MISSING_BINARY_MESSAGE)
def test_upgrade_names_the_node_that_it_waits_for_and_ignores_a_removed_one(tmp_path):
    with MachineCluster(tmp_path, 4) as cluster:
        cluster.node_binary = PREVIOUS_BINARY
        cluster.start_all()
        run_program(PREVIOUS_BINARY, "cluster", "remove", "--directory", cluster.directory, "3")
        cluster.stop_processes([0, 1])
        cluster.node_binary = BINARY
        cluster.start_processes([0, 1])
        cluster.write_client_config(tmp_path / "client.toml", cluster.get_address(0))
        cluster.wait_for_problem(f"The upgrade waits for: node 2 ({cluster.get_host(2)}).",
                                 "--config", tmp_path / "client.toml")
        cluster.stop_processes([2])
        cluster.start_processes([2])
        cluster.run_operator("wait", "--min-nodes", 3)
        assert cluster.processes[3].poll() is None


def test_removal_of_a_voter_names_the_down_voter_that_it_waits_for(tmp_path):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        cluster.stop_processes([1])
        cluster.wait_for_problem("Down: node 1")
        error = cluster.run_operator("remove", 2, "--timeout", 1, exit_code=1).stderr
        assert f"still an etcd voter; the voter on node 1 ({cluster.get_host(1)}) is down" in error
