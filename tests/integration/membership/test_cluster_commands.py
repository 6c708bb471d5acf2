"""dfamin cluster: life cycle, membership changes and access to etcd."""

import http.client
import os
import signal
import socket
import ssl
import subprocess
import tomllib
from contextlib import closing

import pytest
from support.local_cluster import TIMEOUT_SECONDS, run_program, wait_until


def get_status(cluster):
    return cluster.run_json("cluster", "status")


def list_nodes(cluster, attribute):
    return [node["id"] for node in get_status(cluster)["nodes"] if node[attribute]]


def get_node_address(cluster, node_id, port_key):
    config = tomllib.loads((cluster.directory / f"node-{node_id}/node.toml").read_text())
    return config["host"], config[port_key]


def is_listening(address):
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


def complete_job(cluster, tmp_path):
    """Returns the bytes of the result."""
    cluster.run("generate", "random", "--states", 20_000, "-o", tmp_path / "input.dfa")
    cluster.run("submit", "job", tmp_path / "input.dfa", "--wait")
    return download_result(cluster, tmp_path)


def download_result(cluster, tmp_path):
    cluster.run("download", "job", "-o", tmp_path / "output.dfa")
    return (tmp_path / "output.dfa").read_bytes()


def test_status_reports_the_load_of_every_node(start_cluster):
    cluster = start_cluster(3)
    for field in ("resident_bytes", "cpu_load", "free_disk_bytes"):
        wait_until(lambda: [node.get(field, 0) > 0 for node in get_status(cluster)["nodes"]] == [True] * 3)


def test_killed_coordinator_is_replaced_and_up_restarts_only_it(start_cluster):
    cluster = start_cluster(3)
    coordinator = get_status(cluster)["coordinator"]
    survivor_pid_file = cluster.directory / f"node-{(coordinator + 1) % 3}/node.pid"
    survivor_pid = survivor_pid_file.read_text()

    cluster.signal_node(coordinator, signal.SIGKILL)
    wait_until(lambda: not is_listening(get_node_address(cluster, coordinator, "etcd_client_port")))
    wait_until(lambda: get_status(cluster)["coordinator"] not in (coordinator, None))
    wait_until(lambda: coordinator not in list_nodes(cluster, "healthy"))

    cluster.start_nodes()
    assert list_nodes(cluster, "healthy") == [0, 1, 2]
    assert survivor_pid_file.read_text() == survivor_pid


def test_hung_etcd_member_is_restarted_and_votes_again(start_cluster, tmp_path):
    cluster = start_cluster(3)
    wait_until(lambda: get_status(cluster)["fully_redundant"])
    node_pid = (cluster.directory / "node-0/node.pid").read_text().strip()
    etcd_pid = int(run_program("pgrep", "--parent", node_pid))
    os.kill(etcd_pid, signal.SIGSTOP)
    wait_until(lambda: not os.path.exists(f"/proc/{etcd_pid}"))
    cluster.signal_node(1, signal.SIGKILL)
    assert complete_job(cluster, tmp_path)


def test_stale_pid_file_neither_blocks_up_nor_kills_another_process(start_cluster):
    cluster = start_cluster(1)
    cluster.stop_nodes()
    pid_file = cluster.directory / "node-0/node.pid"
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        for command in (cluster.stop_nodes, cluster.start_nodes):
            pid_file.write_text(str(unrelated_process.pid))
            command()
    assert unrelated_process.returncode == 0
    assert list_nodes(cluster, "healthy") == [0]


def test_result_survives_the_replacement_of_every_node(start_cluster, tmp_path):
    cluster = start_cluster(3)
    expected_result = complete_job(cluster, tmp_path)
    for node_id in range(3):
        assert cluster.run_json("cluster", "add", "--directory", cluster.directory)["id"] == node_id + 3
        cluster.run("cluster", "remove", "--directory", cluster.directory, node_id)
    cluster.run("cluster", "remove", "--directory", cluster.directory, 0)
    assert list_nodes(cluster, "healthy") == list_nodes(cluster, "voter") == [3, 4, 5]
    nodes = cluster.run_json("cluster", "status")["nodes"]
    assert len({node["memory_limit_bytes"] >> 20 for node in nodes}) == 1
    assert download_result(cluster, tmp_path) == expected_result


def fetch_etcd_version(connection):
    with closing(connection):
        connection.request("GET", "/version")
        return connection.getresponse().read()


@pytest.mark.parametrize("port_key", ["etcd_client_port", "etcd_peer_port"])
def test_etcd_accepts_only_certificates_of_its_cluster(cluster, tmp_path, port_key):
    address = get_node_address(cluster, 0, port_key)
    (tmp_path / "hosts").write_text(address[0])
    cluster.run("cluster", "init", "--hosts", tmp_path / "hosts", "--directory", tmp_path / "other")

    def open_connection(cluster_directory):
        context = ssl.create_default_context(cadata=cluster.load_config()["ca_certificate"])
        if cluster_directory:
            credentials = cluster_directory / "node-0/credentials"
            context.load_cert_chain(credentials / "node.pem", credentials / "node.key")
        return http.client.HTTPSConnection(*address, context=context, timeout=TIMEOUT_SECONDS)

    assert b"etcdserver" in fetch_etcd_version(open_connection(cluster.directory))
    plaintext_connection = http.client.HTTPConnection(*address, timeout=TIMEOUT_SECONDS)
    for connection in (open_connection(None), open_connection(tmp_path / "other"), plaintext_connection):
        with pytest.raises((OSError, http.client.BadStatusLine)):
            fetch_etcd_version(connection)


def test_bad_usage_exits_with_2(cluster, tmp_path):
    for arguments in (["up", "--nodes", 4], ["up", "--threads", 999], ["remove", 17], ["add", "bad host!"]):
        cluster.run("cluster", *arguments, "--directory", cluster.directory, exit_code=2)
    for arguments in (["up"], ["up", "--nodes", 0], ["down"], ["status"], ["init", "--hosts", "/missing"]):
        cluster.run("cluster", *arguments, "--directory", tmp_path / "missing", exit_code=2)
    assert not (tmp_path / "missing").exists()
