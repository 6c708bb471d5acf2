"""Chooses the nodes that a fault affects."""

import math

from .testbed import Testbed


def select_nodes(testbed: Testbed, candidates: list[int], scope: str, role: str, committer: int,
                 rebuilder: int = 0) -> list[int]:
    """Prefers the `candidates` that have `role`, then earlier ones. With zones, a minority is one zone."""
    coordinator = testbed.cluster_status["coordinator"]
    nodes_with_role = {
        "coordinator": [coordinator],
        "committer": [committer],
        "rebuilder": [rebuilder],
        "voter": testbed.list_voters(),
        "non_voter": testbed.list_non_voters(),
        "worker": testbed.list_other_nodes([coordinator, committer]),
    }[role]
    node_ids = sorted(candidates, key=lambda node_id: node_id not in nodes_with_role)
    if scope == "adjacent_third":
        count = math.ceil(len(candidates) / 3)
        first_node = min(node_ids[0], len(candidates) - count)
        return list(range(first_node, first_node + count))
    if scope == "adjacent_minority":  # With the most nodes of `role`.
        count = (len(candidates) - 1) // 2
        return max((list(range(first_node, first_node + count))
                    for first_node in range(len(candidates) - count + 1)),
                   key=lambda minority: len(set(minority) & set(nodes_with_role)))
    zone = [node_id for node_id in node_ids if testbed.zones[node_id] == testbed.zones[node_ids[0]]]
    if scope == "minority" and testbed.zones[node_ids[0]]:
        return zone
    voters = [node_id for node_id in node_ids if node_id in testbed.list_voters()]
    node_count = len(testbed.machines)
    return {
        "one": node_ids[:1],
        "minority": node_ids[:(node_count - 1) // 2],
        "majority": node_ids[:node_count // 2 + 1],
        "all": node_ids,
        "random_tenth": node_ids[:math.ceil(node_count / 10)],
        "zone": zone,
        "zone_voters": [node_id for node_id in zone if node_id in voters],
        "voter_majority": voters[:len(voters) // 2 + 1],
        "all_voters": voters,
    }[scope]
