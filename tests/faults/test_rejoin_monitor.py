"""The harness postpones a progress check only in the overlaps in which a quorum could lose a write."""

import itertools

import pytest

from .injector.rejoin_monitor import is_stall_unavoidable


@pytest.mark.parametrize("voter_count, unreachable_nodes, rejoining_nodes, expected", [
    (3, {2}, {0}, True),
    (3, {2}, set(), False),
    (3, {2}, {2}, False),
    (3, set(), {0, 1, 2}, False),
    (4, {3}, {0}, False),
    (4, {3}, {0, 1, 2}, True),
    (5, {4}, {0}, False),
    (5, {4}, {0, 1}, True),
    (5, {3, 4}, {0}, True),
    (6, {4, 5}, {0}, False),
    (7, {5, 6}, {0}, False),
    (7, {5, 6}, {0, 1}, True),
    (7, {4, 5, 6}, {0}, True),
])
def test_stall_is_unavoidable_only_if_rollbacks_can_lose_a_write(voter_count, unreachable_nodes,
                                                                 rejoining_nodes, expected):
    assert is_stall_unavoidable(voter_count, unreachable_nodes, rejoining_nodes) == expected


@pytest.mark.parametrize("voter_count", range(1, 7))
def test_stall_is_unavoidable_exactly_if_only_silent_voters_may_hold_a_write(voter_count):
    subsets = [set(subset) for size in range(voter_count + 1)
               for subset in itertools.combinations(range(voter_count), size)]
    quorums = [subset for subset in subsets if 2 * len(subset) > voter_count]
    for silent, rebooted in itertools.product(subsets, repeat=2):
        holder_sets = (quorum - (rebooted - silent) for quorum in quorums)
        expected = any(holders and holders <= silent for holders in holder_sets)
        assert is_stall_unavoidable(voter_count, silent, rebooted) == expected
