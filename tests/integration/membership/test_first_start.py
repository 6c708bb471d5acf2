"""A cluster of `cluster init`, whose nodes are started one by one, and some of them never."""

import random
import shutil
from contextlib import ExitStack

import pytest
from support.local_cluster import LocalCluster, wait_until


class ManualCluster(LocalCluster):
    def __init__(self, directory, node_count):
        super().__init__(directory / "cluster", node_count)
        self.data_root = directory / "data"
        self.host = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}.2"
        self._processes = [ExitStack() for _ in range(node_count)]
        hosts_file = directory / "hosts.txt"
        hosts_file.write_text(f"{self.host}\n" * node_count)
        self.run("cluster", "init", "--hosts", hosts_file, "--directory", self.directory,
                 "--data-directory", self.data_root, "--threads", 1)

    def start_processes(self, node_ids):
        for node_id in node_ids:
            config_file = self.directory / f"node-{node_id}/node.toml"
            self._processes[node_id].enter_context(self.start_process("node", "--config", config_file))

    def kill_processes(self):
        for process in self._processes:
            process.close()

    def run_bootstrap(self, *options, exit_code=0):
        return self.run("cluster", "bootstrap", "--directory", self.directory, *options, exit_code=exit_code)

    def wait_for_problem(self, text):
        wait_until(lambda: text in self.run("cluster", "status", exit_code=None).stdout)


@pytest.fixture
def create_cluster(tmp_path):
    with ExitStack() as stack:
        def create_stopped_cluster(node_count):
            cluster = ManualCluster(tmp_path, node_count)
            stack.callback(shutil.rmtree, cluster.data_root, ignore_errors=True)
            stack.callback(cluster.kill_processes)
            return cluster
        yield create_stopped_cluster


@pytest.mark.parametrize("absent_node", [0, 2])
def test_cluster_forms_without_a_voter_that_joins_later(create_cluster, small_input, absent_node):
    cluster = create_cluster(3)
    configuration_paths = set(cluster.directory.rglob("*"))
    cluster.start_processes({0, 1, 2} - {absent_node})
    cluster.wait_for_problem(f"Absent initial voters: node {absent_node} ({cluster.host}). Start them or")

    cluster.run_bootstrap()
    cluster.run("cluster", "wait", "--min-nodes", 2)
    digest = cluster.run_json("submit", "job", small_input, "--wait")["digest"]
    failure = cluster.run("cluster", "wait", "--min-nodes", 3, "--timeout", 1, exit_code=1)
    assert f"Never started: node {absent_node} ({cluster.host})" in failure.stderr

    cluster.start_processes([absent_node])
    cluster.run("cluster", "wait", "--min-nodes", 3)
    cluster.run_bootstrap()
    wait_until(lambda: cluster.run_json("cluster", "status")["fully_redundant"])
    assert cluster.run_json("status", "job")["digest"] == digest
    records = set(cluster.directory.glob("node-*/formed-*.json"))
    assert len(records) == 3 and set(cluster.directory.rglob("*")) == configuration_paths | records


def test_status_lists_nodes_that_never_started_until_they_are_removed(create_cluster):
    def list_absent_nodes():
        nodes = cluster.run_json("cluster", "status")["nodes"]
        return [(node["id"], node["host"], node["healthy"], node.get("version"))
                for node in nodes if node["state"] == "never-started"]

    def count_down_nodes():
        text = cluster.send_request("GET", "/metrics", node_id=1).body.decode()
        return sum(float(line.split()[1]) for line in text.splitlines()
                   if line.startswith("dfamin_down_nodes "))

    cluster = create_cluster(10)  # Node 9 is no initial voter.
    cluster.start_processes(range(1, 9))
    cluster.run_bootstrap()
    cluster.run("cluster", "wait", "--min-nodes", 8)
    assert list_absent_nodes() == [(0, cluster.host, False, None), (9, cluster.host, False, None)]
    wait_until(lambda: count_down_nodes() == 2)
    cluster.run("cluster", "remove", "--directory", cluster.directory, 9)
    wait_until(lambda: count_down_nodes() == 1)
    wait_until(lambda: list_absent_nodes() == [(0, cluster.host, False, None)])


def test_minority_forms_no_cluster_and_reports_true_versions(create_cluster):
    cluster = create_cluster(3)
    cluster.start_processes([1])
    cluster.wait_for_problem("Start at least 1 of them")
    assert "needs 2 of the 3 initial voters" in cluster.run_bootstrap("--timeout", 2, exit_code=1).stderr
    nodes = cluster.run_json("cluster", "status", exit_code=1)["nodes"]
    assert [node.get("version") for node in nodes] == [None, cluster.run("--version").stdout.split()[1], None]


def test_reinstalled_majority_does_not_replace_the_surviving_voter(create_cluster, small_input):
    cluster = create_cluster(3)
    cluster.start_processes(range(3))
    cluster.run("submit", "job", small_input, "--workers", 3, "--wait")
    cluster.run("cluster", "wait", "--min-nodes", 3)
    cluster.kill_processes()
    for directory in cluster.data_root.glob("node-[01]*"):
        shutil.rmtree(directory)

    cluster.start_processes(range(3))
    cluster.wait_for_problem(f"Voters with an empty data directory: node 0 ({cluster.host}), node 1 (")
    cluster.run_bootstrap("--timeout", 3, exit_code=1)

    cluster.kill_processes()
    survivor_config = cluster.directory / "node-2/node.toml"
    cluster.run("cluster", "recover", "--config", survivor_config, "--accept-data-loss")
    cluster.start_processes(range(3))
    cluster.run("cluster", "wait", "--min-nodes", 3)
    assert [job["name"] for job in cluster.run_json("jobs")] == ["job"]


def test_unwritable_directory_is_named(create_cluster):
    cluster = create_cluster(1)
    cluster.data_root.touch()
    failure = cluster.run("node", "--config", cluster.directory / "node-0/node.toml", exit_code=1)
    assert "must be writable" in failure.stderr and str(cluster.data_root) in failure.stderr
