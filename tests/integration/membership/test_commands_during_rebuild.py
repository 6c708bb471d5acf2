"""`cluster add` and `cluster remove` start while a node imports the records into a new etcd."""

import subprocess

import pytest
from support.local_cluster import wait_until
from support.machine_cluster import MachineCluster

# The node cannot reach the first importing member, whose peer listener so keeps the client port for 20 s.
BLOCKED_IMPORT_SCRIPT = ('case "$*" in *etcd-import*) mkdir blocked && '
                         'exec etcd "$@" --listen-client-urls=https://127.0.0.1:0; esac; exec etcd "$@"')


@pytest.mark.parametrize("command", ["add", "remove"])
def test_command_that_starts_during_an_import_succeeds(tmp_path, command):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.wrap_etcd([0], BLOCKED_IMPORT_SCRIPT)
        cluster.start_all()
        cluster.run_operator("add", cluster.get_host(3))
        with cluster.start_process("cluster", "recover", "--directory", cluster.directory,
                                   stderr=subprocess.DEVNULL):
            wait_until((cluster.get_machine(0) / "data/etcd-import/member").exists)
            cluster.run_operator(command, cluster.get_host(4) if command == "add" else 3)
        expected_ids = [0, 1, 2, 3, 4] if command == "add" else [0, 1, 2]
        wait_until(lambda: [node["id"] for node in cluster.get_status().get("nodes", [])] == expected_ids)
