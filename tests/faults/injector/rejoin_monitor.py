"""Tracks which rebooted voters have rejoined etcd. `cluster status` can still show their former members."""

import http.client
import json
import ssl
import threading
from contextlib import closing

from .testbed import ETCD_CLIENT_PORT, MAX_VOTER_COUNT, Testbed, poll_until

REJOIN_TIMEOUT_SECONDS = 30  # For each voter, because etcd admits one learner at a time.
POLL_INTERVAL_SECONDS = 0.1
REQUEST_TIMEOUT_SECONDS = 2
LINEARIZABLE_READ = json.dumps({"key": "AA=="})  # The key is in base64, and need not exist.


def is_stall_unavoidable(voter_count: int, unreachable_nodes: set[int], rejoining_nodes: set[int]) -> bool:
    """Returns whether `unreachable_nodes` could hold the only copies of an acknowledged write.

    The rest of the quorum that acknowledged it must then be `rejoining_nodes`, whose reboots may have
    restored disk snapshots.
    """
    return bool(unreachable_nodes) and len(unreachable_nodes | rejoining_nodes) > voter_count // 2


class RejoinMonitor:
    def __init__(self, testbed: Testbed) -> None:
        self._history = testbed.history
        self._get_host = testbed.get_host
        self._rejoined_boot_counts: dict[int, int] = {}  # By node ID.
        directory = testbed.authority_directory
        self._tls_context = ssl.create_default_context(cafile=directory / "ca.pem")
        self._tls_context.load_cert_chain(directory / "operator.pem", directory / "operator.key")
        # In a larger cluster, another node may replace the rebooted voter.
        self._machines = testbed.machines if len(testbed.machines) <= MAX_VOTER_COUNT else {}
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._poll_members)
        self._thread.start()

    def stop_polling(self) -> None:
        """A thread that has used OpenSSL can crash the process if it ends during the exit."""
        self._stop.set()
        self._thread.join()

    def list_rejoining_nodes(self) -> set[int]:
        return set(self._get_pending_boot_counts())

    def wait_until_rejoined(self) -> None:
        """No fault may be active. Raises TimeoutError if no voter rejoins in REJOIN_TIMEOUT_SECONDS."""
        while node_ids := self.list_rejoining_nodes():
            poll_until(lambda: self.list_rejoining_nodes() != node_ids,
                       f"one of the rebooted voters {sorted(node_ids)} rejoins etcd", REJOIN_TIMEOUT_SECONDS)

    def _get_pending_boot_counts(self) -> dict[int, int]:
        return {machine.node_id: machine.boot_count for machine in list(self._machines.values())
                if machine.boot_count > self._rejoined_boot_counts.get(machine.node_id, 1)}

    def _poll_members(self) -> None:
        while not self._stop.wait(POLL_INTERVAL_SECONDS):
            # `boot_count` is read before the request, so a reply never counts for a later boot.
            for node_id, boot_count in self._get_pending_boot_counts().items():
                if self._is_voting(node_id):
                    self._history.record_event("voter_rejoined", node=node_id)
                    self._rejoined_boot_counts[node_id] = boot_count

    def _is_voting(self, node_id: int) -> bool:
        """A member serves a linearizable read only if it is no learner, has a quorum and has caught up."""
        try:
            with closing(http.client.HTTPSConnection(
                    self._get_host(node_id), ETCD_CLIENT_PORT, context=self._tls_context,
                    timeout=REQUEST_TIMEOUT_SECONDS)) as connection:
                connection.request("POST", "/v3/kv/range", LINEARIZABLE_READ)
                return connection.getresponse().status == http.HTTPStatus.OK
        except (OSError, http.client.HTTPException):
            return False
