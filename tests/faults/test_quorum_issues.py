"""Each test states a promise that must hold beside a partly failed node. Some are known issues."""

import http.client
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import pytest
from support.known_issues import KnownIssueError, require_promise
from support.local_cluster import BINARY, PROJECT_DIRECTORY, LocalCluster

from .injector.network import get_address, match_packets
from .injector.process_faults import kill_nodes
from .injector.sandbox import STATE_DIRECTORY, find_missing_requirement, make_sandbox_command, run_tool
from .injector.storage_faults import PACK_CHECK_SECONDS, hang_disks, wait_until_unhealthy
from .injector.testbed import API_PORT, PEER_PORT, ClusterOptions, Testbed as Cluster, poll_until

FAILOVER_TIMEOUT_SECONDS = 30
REBUILD_TIMEOUT_SECONDS = 40  # After the loss of most voters, a rebuild is due in 20 s.
BROKEN_PROMISE_EXIT_CODE = 3
SETUP_TIMEOUT_EXIT_CODE = 4
INPUT_FILE = STATE_DIRECTORY / "input.dfa"


def holds_within(condition: Callable[[], object], timeout: float) -> bool:
    try:
        return bool(poll_until(condition, "", timeout))
    except TimeoutError:
        return False


class QuorumCluster(Cluster):
    """A fully redundant cluster with the complete job `before`."""

    def __init__(self, node_count: int, output_directory: Path) -> None:
        super().__init__(node_count, output_directory,
                         ClusterOptions(allows_zones=False, no_disk_rollback=True))
        self.client = LocalCluster(self.config_file.parent, node_count)
        self.client.run("generate", "random", "--states", 1000, "-o", INPUT_FILE)
        self.wait_until_redundant()
        poll_until(lambda: self.run_client("submit", "before", INPUT_FILE, "--wait"), "a job completes")
        self.wait_until_redundant()

    def run_client(self, *arguments: object) -> bool:
        """Returns whether the command succeeds within FAILOVER_TIMEOUT_SECONDS."""
        command = ["timeout", "--signal=KILL", FAILOVER_TIMEOUT_SECONDS, BINARY, *arguments]
        return subprocess.run(list(map(str, command)), env=self.client.environment).returncode == 0

    def fetch_http_status(self, node_id: int, target: str = "/v1/jobs/before") -> int:
        """Returns 0 if the node does not answer."""
        try:
            return int(self.client.send_request("GET", target, node_id=node_id).status)
        except (OSError, http.client.HTTPException):
            return 0

    def serves_job(self, node_id: int) -> bool:
        return self.fetch_http_status(node_id) == http.HTTPStatus.OK

    def has_begun_rebuild(self, node_ids: Iterable[int]) -> bool:
        return any(b"event=rebuild_due" in (self.output_directory / f"node-{node_id}.log").read_bytes()
                   for node_id in node_ids)

    def match_incoming_connections(self, node_id: int) -> str:
        """Returns an nftables expression, which spares the clients."""
        sources = self.list_other_nodes([node_id])
        return f"{match_packets(sources, [node_id])} tcp dport {API_PORT}-{API_PORT + 3}"


def match_links(side: list[int], other_side: list[int]) -> list[str]:
    return [match_packets(side, other_side), match_packets(other_side, side)]


def is_unreachable_coordinator_replaced(output_directory: Path) -> bool:
    cluster = QuorumCluster(5, output_directory)
    coordinator = cluster.cluster_status["coordinator"]
    other_ids = cluster.list_other_nodes([coordinator])

    def poll_job(node_id: int) -> None:
        while True:
            cluster.serves_job(node_id)
            time.sleep(0.2)

    # A node keeps the coordinator's new connection only if it has no attempt of its own under way.
    for node_id in other_ids * 3:
        threading.Thread(target=poll_job, args=(node_id,), daemon=True).start()
    own_connections = f"ip daddr {get_address(coordinator)} tcp sport {PEER_PORT}"
    with cluster.network.drop_packets(cluster.match_incoming_connections(coordinator)):
        # A firewall that starts has no state of the open connections.
        with cluster.network.drop_packets(own_connections, verdict="reject with tcp reset"):
            time.sleep(1)
        time.sleep(10)  # Until the open connections have timed out.
        return holds_within(lambda: all(map(cluster.serves_job, other_ids)), FAILOVER_TIMEOUT_SECONDS)


def is_etcd_rebuilt_beside_unreachable_node(output_directory: Path) -> bool:
    cluster = QuorumCluster(5, output_directory)
    with cluster.network.drop_packets(cluster.match_incoming_connections(0)):
        with kill_nodes(cluster, list(cluster.machines)):
            for machine in cluster.machines.values():
                machine.change_boot_id()
        return holds_within(lambda: cluster.serves_job(1), FAILOVER_TIMEOUT_SECONDS)


def is_etcd_rebuilt_in_partial_partition(output_directory: Path) -> bool:
    """One node without a vote, whose ID is below those of the majority, reaches both sides."""
    cluster = QuorumCluster(13, output_directory)
    minority_ids = cluster.list_voters()[:5]
    majority_ids = cluster.list_other_nodes([*minority_ids, min(cluster.list_non_voters())])
    with cluster.network.drop_packets(*match_links(minority_ids, majority_ids)):
        poll_until(lambda: not cluster.serves_job(majority_ids[0]), "the majority stalls")
        return holds_within(lambda: cluster.serves_job(majority_ids[0]), REBUILD_TIMEOUT_SECONDS)


def is_etcd_rebuilt_beside_hung_disks(output_directory: Path) -> bool:
    """A node that begins the rebuild on a hung disk blocks all others for 60 s. The rebuild is also late if
    the voters with hung disks count as working."""
    cluster = QuorumCluster(11, output_directory)
    hung_ids = cluster.list_voters()[:5]
    time.sleep(6)  # Until the nodes are idle, so that no thread of theirs blocks in an earlier write.
    with hang_disks(cluster, hung_ids):
        has_begun = holds_within(lambda: cluster.has_begun_rebuild(cluster.machines), REBUILD_TIMEOUT_SECONDS)
        # The exception skips the wait at the end of `hang_disks`.
        require_promise(has_begun and not cluster.has_begun_rebuild(hung_ids), "no working node rebuilds")
    return True


def are_writes_accepted_after_growth_beside_broken_link(output_directory: Path) -> bool:
    cluster = QuorumCluster(5, output_directory)
    if cluster.cluster_status["coordinator"] == 0:
        with kill_nodes(cluster, [0]):
            poll_until(lambda: cluster.refresh_cluster_status() and cluster.cluster_status["coordinator"],
                       "another node is the coordinator")
        cluster.wait_until_redundant()
    with cluster.network.drop_packets(*match_links([0], [cluster.cluster_status["coordinator"]])):
        time.sleep(21)  # After five failure timeouts, node 0 has no recent publication.
        cluster.add_node("")
        poll_until(lambda: cluster.refresh_cluster_status()
                   and any(node["id"] == 5 and node["healthy"] for node in cluster.cluster_status["nodes"]),
                   "node 5 is healthy")
        return cluster.run_client("submit", "after", INPUT_FILE, "--wait")


def is_read_only_disk_readable_after_rebuild(output_directory: Path) -> bool:
    cluster = QuorumCluster(3, output_directory)
    run_tool("mount", "-o", "remount,abort,errors=remount-ro", cluster.machines[2].disk.mount_point)
    wait_until_unhealthy(cluster, [2])
    cluster.run_cluster_command("recover")
    for node_id in (0, 1):
        for path in cluster.machines[node_id].data_directory.glob("fragments/*.pack"):
            path.unlink()
    time.sleep(PACK_CHECK_SECONDS)
    return holds_within(lambda: cluster.run_client("download", "before", "-o", STATE_DIRECTORY / "result.dfa",
                                                   "--retry-timeout", 5), FAILOVER_TIMEOUT_SECONDS)


KNOWN_ISSUE = pytest.mark.xfail(
    raises=(KnownIssueError, TimeoutError), strict=False,
    reason="a lease that expires by chance can move a role or a vote, and so end the fault")


@pytest.mark.parametrize("is_promise_kept", [
    *(pytest.param(function, marks=KNOWN_ISSUE) for function in (
        is_unreachable_coordinator_replaced, is_etcd_rebuilt_beside_unreachable_node,
        is_etcd_rebuilt_in_partial_partition, is_etcd_rebuilt_beside_hung_disks)),
    are_writes_accepted_after_growth_beside_broken_link, is_read_only_disk_readable_after_rebuild])
def test_promise_is_kept(tmp_path, is_promise_kept):
    if requirement := find_missing_requirement():
        pytest.skip(requirement)
    name = is_promise_kept.__name__
    command = make_sandbox_command("-m", "tests.faults.test_quorum_issues", name, tmp_path)
    exit_code = subprocess.run(command, cwd=PROJECT_DIRECTORY).returncode
    if exit_code == SETUP_TIMEOUT_EXIT_CODE:
        raise TimeoutError(f"{name} has not reached its fault")
    require_promise(exit_code != BROKEN_PROMISE_EXIT_CODE, f"{name} is false")
    assert exit_code == 0


if __name__ == "__main__":
    try:
        sys.exit(0 if globals()[sys.argv[1]](Path(sys.argv[2])) else BROKEN_PROMISE_EXIT_CODE)
    except (KnownIssueError, TimeoutError) as error:
        print(repr(error), file=sys.stderr)
        sys.exit(SETUP_TIMEOUT_EXIT_CODE if isinstance(error, TimeoutError) else BROKEN_PROMISE_EXIT_CODE)
