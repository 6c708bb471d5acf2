"""Commits that reach etcd after their epoch has ended."""

import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from .network import get_address, get_namespace, match_packets
from .process_faults import pause_processes
from .testbed import ETCD_CLIENT_PORT, Testbed, poll_until

MIN_COMMIT_PACKET_BYTES = 1000  # Smaller requests pass, so they do not exhaust the node's open connections.
# The record type after a TCP header of 32 bytes. Handshakes pass, because a commit may need a new connection.
TLS_APPLICATION_DATA_MATCH = "@th,256,8 0x17"
COMMIT_SEND_SECONDS = 1.5  # Above the committer's interval of 0.5 s, and below its request timeout of 3 s.
OBSERVATION_SECONDS = 2  # Several polls of each observer.


def count_unacknowledged_bytes(node_id: int) -> int:
    """Sums the send queues of the node's connections to etcd members."""
    sockets = subprocess.check_output(
        ["ss", "--net", get_namespace(node_id), "--tcp", "--numeric", "--no-header", "state", "established",
         f"src {get_address(node_id)} and dport = :{ETCD_CLIENT_PORT}"], text=True)
    return sum(int(line.split()[1]) for line in sockets.splitlines())


@contextmanager
def delay_commit(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    """Drops the packets of the node's next commit. TCP retransmits them when the context ends.

    The node is paused until then, so it can neither cancel the request nor close the connection.
    """
    [node_id] = node_ids
    match = (f"{match_packets(node_ids)} tcp dport {ETCD_CLIENT_PORT} "
             f"meta length >= {MIN_COMMIT_PACKET_BYTES} {TLS_APPLICATION_DATA_MATCH}")
    with ExitStack() as pause:
        # Packets to the node's own member do not pass the router.
        with (testbed.network.drop_packets(match),
              testbed.network.drop_packets(match, namespace=get_namespace(node_id))):
            time.sleep(COMMIT_SEND_SECONDS)
            pause.enter_context(pause_processes(testbed, node_ids))
            yield
            testbed.history.record_event("delayed_requests", node=node_id,
                                         byte_count=count_unacknowledged_bytes(node_id))
        poll_until(lambda: count_unacknowledged_bytes(node_id) == 0,
                   f"etcd receives the delayed requests of node {node_id}")
        time.sleep(OBSERVATION_SECONDS)
