"""`fully_redundant` is true only when a node has the fragments of the writes that it missed."""

import subprocess
import sys
from pathlib import Path

import pytest
from support.local_cluster import PROJECT_DIRECTORY, CommandRunner

from .clients.observer import connect_to_node
from .injector.network import get_address
from .injector.network_faults import partition_nodes
from .injector.relay_faults import block_relay_port
from .injector.sandbox import find_missing_requirement, make_sandbox_command
from .injector.testbed import API_PORT, Testbed as Cluster, poll_until  # pytest collects names with "Test".

NODE_COUNT = 11


def wait_for_health(testbed: Cluster, node_id: int, is_healthy: bool) -> None:
    poll_until(lambda: testbed.refresh_cluster_status()
               and testbed.cluster_status["nodes"][node_id]["healthy"] == is_healthy,
               f"node {node_id} has healthy {is_healthy}")


def check_missed_writes(output_directory: Path) -> None:
    input_path = output_directory / "input.dfa"
    CommandRunner().run("generate", "random", "--states", 100_000, "--symbols", 4, "-o", input_path)
    testbed = Cluster(NODE_COUNT, output_directory)
    testbed.wait_until_redundant()
    writer, lagging_node = testbed.list_non_voters()
    # The node's mirror stays stale until it is healthy again, so it skips the snapshots in which it is down.
    with block_relay_port(testbed, [lagging_node]):
        with (partition_nodes(testbed, [lagging_node]),
              connect_to_node(testbed.config_file, f"https://{get_address(writer)}:{API_PORT}",
                              testbed.history) as client):
            # A write has a fragment for the node only while its lease lasts.
            assert client.run_command("upload", "job", input_path).exit_code == 0
            # The writer forgets that it must notify the lagging node.
            testbed.machines[writer].kill_node()
            testbed.machines[writer].start_node()
            wait_for_health(testbed, lagging_node, False)
        wait_for_health(testbed, lagging_node, True)
    testbed.wait_until_redundant()
    assert testbed.cluster_status["nodes"][lagging_node]["stored_bytes"] > 0


def test_non_voter_repairs_missed_writes_before_it_reports_redundancy(tmp_path):
    if requirement := find_missing_requirement():
        pytest.skip(requirement)
    subprocess.run(make_sandbox_command("-m", "tests.faults.test_redundancy", tmp_path),
                   cwd=PROJECT_DIRECTORY, check=True)


if __name__ == "__main__":
    check_missed_writes(Path(sys.argv[1]))
