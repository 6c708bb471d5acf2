"""Nodes that lack the memory for an accepted job."""

from collections.abc import Iterator
from contextlib import contextmanager

from .process_faults import kill_nodes
from .testbed import NODE_MEMORY_MIB, Testbed, poll_until, set_memory_limit

LOW_MEMORY_MIB = 1


def restart_with_memory_limit(testbed: Testbed, node_ids: list[int], limit_mib: int) -> None:
    with kill_nodes(testbed, node_ids):
        for node_id in node_ids:
            machine = testbed.machines[node_id]
            set_memory_limit(machine.node_directory / "node.toml", limit_mib)
            machine.disk.sync_writes()


@contextmanager
def reduce_memory(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    """Lasts at least until the history has a job in the state `stalled`."""
    restart_with_memory_limit(testbed, node_ids, LOW_MEMORY_MIB)
    poll_until(lambda: any(status["state"] == "stalled"
                           for status in testbed.operator.run_command("jobs").output or []), "a job stalls")
    yield
    restart_with_memory_limit(testbed, node_ids, NODE_MEMORY_MIB)
