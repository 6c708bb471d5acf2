"""Machines that join, leave or are destroyed while jobs run."""

import re
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from .network import get_address, match_packets
from .process_faults import kill_nodes
from .storage_faults import require_intact_result
from .testbed import Testbed

UNUSED_NODE_ID = 200
REPLACEMENT_INTERVAL_SECONDS = 30


@contextmanager
def replace_running_node(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    testbed.add_node(testbed.zones[node_ids[0]])
    testbed.remove_node(node_ids[0])
    yield


@contextmanager
def replace_destroyed_node(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    with testbed.network.drop_packets(match_packets(node_ids)):
        testbed.machines[node_ids[0]].kill_node()
        testbed.remove_node(node_ids[0])
        testbed.add_node(testbed.zones[node_ids[0]])
        yield


@contextmanager
def replace_nodes_in_turn(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    """The operator runs only `cluster add`, and does not look at the status."""
    with require_intact_result(testbed), ExitStack() as stack:
        for node_id in node_ids:
            end_time = time.monotonic() + REPLACEMENT_INTERVAL_SECONDS
            stack.enter_context(testbed.network.drop_packets(match_packets([node_id])))
            testbed.machines.pop(node_id).kill_node()
            testbed.add_node(testbed.zones[node_id])
            time.sleep(max(0, end_time - time.monotonic()))
        yield


@contextmanager
def restart_with_obsolete_seeds(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    """The node's configuration names no existing node, as after the replacement of all initial voters."""
    machine = testbed.machines[node_ids[0]]
    config_file = machine.node_directory / "node.toml"
    with kill_nodes(testbed, node_ids):
        settings, seed, *_ = config_file.read_text().split("[[seeds]]")
        settings = re.sub(r"\ninitial_voters = \[[^]]*]", "", settings)
        seed = re.sub(r"\nid = .*", f"\nid = {UNUSED_NODE_ID}", seed)
        seed = re.sub(r"\nhost = .*", f"\nhost = '{get_address(UNUSED_NODE_ID)}'", seed)
        config_file.write_text(f"{settings}[[seeds]]{seed}")
        machine.disk.sync_writes()
        yield
