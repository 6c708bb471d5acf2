"""A node that reaches etcd but not its peers sends the transfers of clients to other nodes."""

import subprocess
import sys
from pathlib import Path

import pytest
from support.local_cluster import PROJECT_DIRECTORY, CommandRunner

from .clients.observer import connect_to_node
from .injector.network import get_address
from .injector.relay_faults import block_relay_port
from .injector.sandbox import find_missing_requirement, make_sandbox_command
from .injector.testbed import API_PORT, Testbed as Cluster, poll_until  # pytest collects names with "Test".

NODE_COUNT = 11


def check_refused_transfers(output_directory: Path) -> None:
    input_path = output_directory / "input.dfa"
    CommandRunner().run("generate", "random", "--states", 1000, "--symbols", 4, "-o", input_path)
    testbed = Cluster(NODE_COUNT, output_directory)
    testbed.wait_until_redundant()
    # A node that does not reach the coordinator refuses every request, so only a non-voter may be that.
    coordinator = testbed.cluster_status["coordinator"]
    if coordinator in testbed.list_voters():
        testbed.machines[coordinator].kill_node()
        poll_until(lambda: testbed.refresh_cluster_status()
                   and testbed.cluster_status["coordinator"] in testbed.list_non_voters(),
                   "a non-voter is the coordinator")
        testbed.machines[coordinator].start_node()
        testbed.wait_until_redundant()
    (node_id,) = set(testbed.list_non_voters()) - {testbed.cluster_status["coordinator"]}
    with connect_to_node(testbed.config_file, f"https://{get_address(node_id)}:{API_PORT}",
                         testbed.history) as client:
        with block_relay_port(testbed, [node_id]):
            poll_until(lambda: "peer ports" in client.run_command("upload", "job", input_path).error,
                       f"node {node_id} refuses the upload")
        poll_until(lambda: client.run_command("upload", "job", input_path).exit_code == 0,
                   f"node {node_id} accepts the upload")


def test_node_refuses_transfers_while_it_is_cut_off_from_its_peers(tmp_path):
    if requirement := find_missing_requirement():
        pytest.skip(requirement)
    subprocess.run(make_sandbox_command("-m", "tests.faults.test_cut_off_node", tmp_path),
                   cwd=PROJECT_DIRECTORY, check=True)


if __name__ == "__main__":
    check_refused_transfers(Path(sys.argv[1]))
