"""Clusters in a private network whose name service is slow or loses a name."""

import os
import subprocess
import sys

import pytest
from support.local_cluster import BINARY, PROJECT_DIRECTORY, TIMEOUT_SECONDS
from support.private_network import UNSHARE_COMMAND

# Runs its arguments beside two name servers. The first never answers, and the second ignores lost-*.
NAME_SERVERS = r"""
import socket, subprocess, sys
from support.name_server import DNS_PORT, start_name_server
silent = socket.socket(type=socket.SOCK_DGRAM)
silent.bind(("127.0.0.53", DNS_PORT))
start_name_server("127.0.0.54", lambda label: None if label.startswith("lost-") else "127.0.0.1")
sys.exit(subprocess.call(sys.argv[1:]))
"""
START_SCRIPT = """
for file in hosts resolv.conf; do mount --bind $file /etc/$file; done
dfamin cluster init --hosts hosts.txt --directory cluster --threads 1
start_node() { dfamin node --config cluster/node-$1/node.toml & echo $! > $1.pid; }
stop_node() { kill $(cat $1.pid); wait $(cat $1.pid); }
for index in $(seq 0 $(($(wc -l < hosts.txt) - 1))); do start_node $index; done
dfamin cluster wait --min-nodes $(wc -l < hosts.txt)
"""


def run_scenario(directory, input_path, names, script):
    if subprocess.run([*UNSHARE_COMMAND, "true"], capture_output=True).returncode != 0:
        pytest.skip("a private network requires the permission to create namespaces")
    (directory / "hosts.txt").write_text("".join(f"{name}:74{index}0\n" for index, name in enumerate(names)))
    (directory / "hosts").write_text(f"127.0.0.1 {' '.join(names)}\n")
    (directory / "resolv.conf").write_text("nameserver 127.0.0.53\nnameserver 127.0.0.54\n")
    environment = {"PATH": f"{BINARY.parent}:{os.environ['PATH']}", "INPUT": input_path,
                   "DFAMIN_CONFIG": "cluster/client.toml",
                   "PYTHONPATH": PROJECT_DIRECTORY / "tests/integration"}
    subprocess.run([*UNSHARE_COMMAND, "sh", "-ec", 'ip link set lo up; exec "$@"', "sh",
                    sys.executable, "-c", NAME_SERVERS, "sh", "-ec", START_SCRIPT + script],
                   cwd=directory, env=environment, check=True, timeout=2 * TIMEOUT_SECONDS)


def test_nodes_and_clients_outlast_a_silent_first_name_server(tmp_path, small_input):
    run_scenario(tmp_path, small_input, ["node-0", "node-1", "node-2"], """
        : > hosts
        stop_node 0
        # Requests that time out close their connections, so that the next ones need a lookup.
        members=$(pgrep -P $(cat 1.pid),$(cat 2.pid))
        kill -STOP $members; sleep 3; kill -CONT $members
        dfamin submit job "$INPUT" --workers 2 --wait
        dfamin status job
        dfamin download job -o out.dfa
    """)


def test_reinstalled_voter_joins_although_the_name_of_a_dead_one_is_lost(tmp_path, small_input):
    run_scenario(tmp_path, small_input, ["node-0", "lost-1", "node-2", "node-3", "node-4"], r"""
        stop_node 1
        echo 127.0.0.1 node-0 node-2 node-3 node-4 > hosts
        stop_node 3
        rm -r cluster/node-3/data cluster/node-3/run
        start_node 3
        dfamin cluster wait --min-nodes 4
        timeout 200 sh -c 'until dfamin cluster status | grep " lost-1 " | grep -qv voter; do sleep 1; done
                           until dfamin cluster status | grep -q " node-3 .*healthy.*voter"; do sleep 1; done'
        stop_node 2
        dfamin submit job "$INPUT" --wait
    """)


def test_lost_names_delay_no_other_lookup(tmp_path, small_input):
    run_scenario(tmp_path, small_input, ["lost-0", "lost-1", "node-2", "node-3", "node-4"], """
        stop_node 0
        stop_node 1
        echo 127.0.0.1 node-2 node-3 node-4 > hosts
        echo options timeout:30 attempts:5 >> resolv.conf
        for index in 2 3 4; do stop_node $index; start_node $index; done
        dfamin cluster wait --min-nodes 3
        dfamin submit job "$INPUT" --workers 3 --wait
    """)
