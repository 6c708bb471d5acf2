"""Faults of links. Clients still reach a node that is cut off, so they would see a stale answer."""

import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager

from support.name_server import DNS_PORT

from .network import match_packets
from .process_faults import cut_power, repeat_fault
from .testbed import API_PORT, PEER_PORT, Testbed

LOSS_PERCENT = 10
PACKETS_PER_RESET = 500
REBOOT_STAGE_SECONDS = 6


def match_both_directions(first_side: list[int], second_side: list[int]) -> list[str]:
    return [match_packets(first_side, second_side), match_packets(second_side, first_side)]


def partition_nodes(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    return testbed.network.drop_packets(*match_both_directions(node_ids, testbed.list_other_nodes(node_ids)))


def isolate_nodes(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    """The nodes do not reach each other either."""
    return testbed.network.drop_packets(*match_both_directions(node_ids, list(testbed.machines)))


def drop_outgoing_packets(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    return testbed.network.drop_packets(match_packets(node_ids, testbed.list_other_nodes(node_ids)))


def drop_incoming_packets(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    return testbed.network.drop_packets(match_packets(testbed.list_other_nodes(node_ids), node_ids))


def break_link(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    """Breaks the link to the other node with the lowest ID."""
    other_end = testbed.list_other_nodes(node_ids)[:1]
    return testbed.network.drop_packets(*match_both_directions(node_ids, other_end))


@contextmanager
def reboot_beside_broken_link(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    """The node misses writes, and returns when the link between two others is broken."""
    with ExitStack() as stack:
        with cut_power(testbed, node_ids):
            time.sleep(REBOOT_STAGE_SECONDS)
            others = testbed.list_other_nodes(node_ids)
            stack.enter_context(testbed.network.drop_packets(*match_both_directions(others[:1], others[1:2])))
            time.sleep(REBOOT_STAGE_SECONDS)
        yield


def lose_packets(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    matches = match_both_directions(node_ids, testbed.list_other_nodes(node_ids))
    return testbed.network.drop_packets(*(f"{match} numgen random mod 100 < {LOSS_PERCENT}"
                                          for match in matches))


def reset_connections(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    """Connections to peers and clients break, with the data in flight, while the nodes stay healthy."""
    return testbed.network.drop_packets(
        *(f"{match_packets(node_ids)} tcp {field} {{{API_PORT}, {PEER_PORT}}} "
          f"numgen random mod {PACKETS_PER_RESET} < 1" for field in ("sport", "dport")),
        verdict="reject with tcp reset")


def drop_client_replies(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    """The nodes stay healthy and execute the requests in flight, but no client gets a reply."""
    return testbed.network.drop_packets(f"{match_packets(node_ids)} tcp sport {API_PORT}")


def delay_packets(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    return testbed.network.delay_packets(node_ids)


def limit_bandwidth(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    [node_id] = node_ids
    return testbed.network.limit_bandwidth(node_id)


def drop_name_queries(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    """Needs ClusterOptions.uses_host_names. The clients still get answers."""
    return testbed.network.drop_packets(f"{match_packets(node_ids)} udp dport {DNS_PORT}")


def flap_links(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    """Each outage is just long enough for the nodes' leases to expire."""
    return repeat_fault(lambda: partition_nodes(testbed, node_ids), faulty_seconds=5, healthy_seconds=2)
