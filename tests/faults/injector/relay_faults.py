"""Faults of the links over which the voters relay etcd's keys to the other nodes. etcd keeps its quorum."""

from contextlib import AbstractContextManager

from .network import match_packets
from .network_faults import match_both_directions
from .testbed import PEER_PORT, Testbed


def partition_relays(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    return testbed.network.drop_packets(*match_both_directions(node_ids, testbed.list_non_voters()))


def drop_relay_requests(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    return testbed.network.drop_packets(match_packets(testbed.list_non_voters(), node_ids))


def drop_relay_replies(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    return testbed.network.drop_packets(match_packets(node_ids, testbed.list_non_voters()))


def break_voter_links(testbed: Testbed, node_ids: list[int], voters: slice) -> AbstractContextManager[None]:
    """`voters` selects the other ends from the list of voters."""
    return testbed.network.drop_packets(*match_both_directions(node_ids, testbed.list_voters()[voters]))


def block_relay_port(testbed: Testbed, node_ids: list[int]) -> AbstractContextManager[None]:
    """The nodes reach no voter's peer port, but etcd: they keep their leases while their mirrors go stale."""
    matches = match_both_directions(node_ids, testbed.list_voters())
    return testbed.network.drop_packets(*(f"{match} tcp {field} {PEER_PORT}"
                                          for match in matches for field in ("sport", "dport")))
