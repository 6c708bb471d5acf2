"""Chooses the nodes that a fault affects."""

from .testbed import Testbed


def select_nodes(testbed: Testbed, candidates: list[int], scope: str, role: str, committer: int) -> list[int]:
    """Prefers the `candidates` that have `role`, then earlier ones. With zones, a minority is one zone."""
    coordinator = testbed.cluster_status["coordinator"]
    nodes_with_role = {
        "coordinator": [coordinator],
        "committer": [committer],
        "voter": [node["id"] for node in testbed.cluster_status["nodes"] if node["voter"]],
        "worker": testbed.list_other_nodes([coordinator, committer]),
    }[role]
    node_ids = sorted(candidates, key=lambda node_id: node_id not in nodes_with_role)
    if scope == "minority" and testbed.zones[node_ids[0]]:
        return [node_id for node_id in node_ids if testbed.zones[node_id] == testbed.zones[node_ids[0]]]
    node_count = len(testbed.machines)
    sizes = {"one": 1, "minority": (node_count - 1) // 2, "majority": node_count // 2 + 1, "all": node_count}
    return node_ids[:sizes[scope]]
