"""The upgrade of a cluster that runs the previous release, and of its clients."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from .process_faults import kill_nodes
from .sandbox import install_current_release
from .testbed import Testbed

RESTART_INTERVAL_SECONDS = 4


@contextmanager
def upgrade_at_once(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    with kill_nodes(testbed, node_ids):
        install_current_release()
        testbed.history.record_event("upgraded")
        yield


@contextmanager
def upgrade_one_by_one(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    install_current_release()
    for node_id in node_ids:
        testbed.machines[node_id].kill_node()
        testbed.machines[node_id].start_node()
        if node_id != node_ids[-1]:
            time.sleep(RESTART_INTERVAL_SECONDS)
    testbed.history.record_event("upgraded")
    yield
