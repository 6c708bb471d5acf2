"""The operator's commands report the present state, and may run concurrently."""

import json
import shutil
import signal
import tomllib
from concurrent.futures import ThreadPoolExecutor

from support.local_cluster import LocalCluster
from support.machine_cluster import MachineCluster


def test_status_uses_no_replies_from_before_its_request(tmp_path):
    with MachineCluster(tmp_path, 5) as cluster, ThreadPoolExecutor() as pool:
        def get_states():
            status = json.loads(cluster.send_request("GET", "/v1/cluster").body)
            return [node["state"] for node in status["nodes"]]

        cluster.start_all()
        cluster.processes[4].send_signal(signal.SIGSTOP)  # Each poll now lasts a second.
        pool.submit(get_states)
        for _ in range(10):
            cluster.send_request("GET", "/v1/jobs")
        cluster.stop_processes([3])
        assert get_states()[3] != "healthy"


def test_metrics_confirm_the_quorum(tmp_path):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        cluster.stop_processes([1, 2])
        assert cluster.read_metrics()["dfamin_connected"] == 0


def test_concurrent_additions_from_two_directories_get_distinct_ids(tmp_path):
    with MachineCluster(tmp_path, 1) as cluster, ThreadPoolExecutor(8) as pool:
        def add_node(index):
            directory = [cluster.directory, tmp_path / "copy"][index % 2]
            return cluster.run("cluster", "add", "--directory", directory, cluster.get_host(index), "--json",
                               exit_code=None)

        cluster.start_all()
        shutil.copytree(cluster.directory, tmp_path / "copy")
        node_ids = []
        for index, result in enumerate(list(pool.map(add_node, range(1, 9))), 1):
            if result.returncode != 0:
                assert "repeat this command" in result.stderr
                result = add_node(index)
            node = json.loads(result.stdout)
            with open(node["directory"] + "/node.toml", "rb") as config:
                assert tomllib.load(config)["host"] == cluster.get_host(index)
            node_ids.append(node["id"])
        assert sorted(node_ids) == list(range(1, 9))


def test_concurrent_removals_leave_a_node(tmp_path):
    with MachineCluster(tmp_path, 2) as cluster, ThreadPoolExecutor() as pool:
        cluster.start_all()
        results = pool.map(
            lambda node_id: cluster.run_operator("remove", node_id, "--timeout", 120, exit_code=None),
            range(2))
        assert sorted(result.returncode for result in results) == [0, 2]


def test_concurrent_starts_create_one_cluster(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster", 2)
    try:
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda _: cluster.start_nodes(), range(4)))
        assert cluster.run_json("jobs") == []
    finally:
        cluster.stop_nodes()
        shutil.rmtree(cluster.directory)


def test_down_fails_for_nodes_that_run_from_other_directories(tmp_path):
    with MachineCluster(tmp_path, 1) as cluster:
        cluster.start_all()
        assert f"node 0 ({cluster.get_host(0)})" in cluster.run_operator("down", exit_code=2).stderr
        cluster.stop_processes([0])
        cluster.run_operator("down")


def test_down_fails_for_nodes_of_other_machines(dfamin, tmp_path):
    (tmp_path / "hosts.txt").write_text("worker.invalid\n")
    dfamin.run("cluster", "init", "--hosts", tmp_path / "hosts.txt", "--directory", tmp_path / "cluster")
    failure = dfamin.run("cluster", "down", "--directory", tmp_path / "cluster", exit_code=2)
    assert "node 0 (worker.invalid)" in failure.stderr


def test_small_memory_limit_is_refused_for_new_nodes_and_reported_for_existing_ones(tmp_path):
    with MachineCluster(tmp_path, 1) as cluster:
        for arguments in ["init", "--hosts", tmp_path / "hosts.txt"], ["up", "--nodes", 1], ["add"]:
            assert "128" in cluster.run_operator(*arguments, "--memory-mib", 127, exit_code=2).stderr
        config_file = cluster.directory / "node-0/node.toml"
        config_file.write_text(config_file.read_text().replace("limit_mib = 512", "limit_mib = 127"))
        cluster.start_processes([0])
        assert "node 0 (" in cluster.wait_for_problem("Memory limit under 128 MiB")


def test_config_option_overrides_the_environment(cluster, tmp_path):
    for command in ["status"], ["wait", "--min-nodes", 1]:
        failure = cluster.run("cluster", *command, "--config", tmp_path / "missing.toml", exit_code=2)
        assert "missing.toml" in failure.stderr
