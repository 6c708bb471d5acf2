"""Machines that join, leave or are destroyed while jobs run."""

from collections.abc import Iterator
from contextlib import contextmanager

from .network import match_packets
from .testbed import Testbed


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
