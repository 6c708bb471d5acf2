"""The harness postpones a progress check only in the overlaps in which a quorum could lose a write."""

import pytest

from .injector.rejoin_monitor import is_stall_unavoidable


@pytest.mark.parametrize("voter_count, unreachable_nodes, rejoining_nodes, expected", [
    (3, {2}, {0}, True),
    (3, {2}, set(), False),
    (3, {2}, {2}, False),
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
