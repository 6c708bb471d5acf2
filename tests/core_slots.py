"""Gives each process of pytest-xdist its own cores, so that no test takes processor time from another."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

SLOT_CORE_COUNT = 2


class CoreSlots:
    """Divides the affinity of the process into slots, and confines it to the slot `worker_index`. If there
    are more processes than slots, they share the cores. `lock_directory` is common to all processes."""

    def __init__(self, worker_index: int, lock_directory: Path) -> None:
        self._cores = sorted(os.sched_getaffinity(0))
        self._worker_index = worker_index
        self._lock_directory = lock_directory
        self._set_affinity([worker_index])

    @contextmanager
    def reserve_cores(self, needs_two_slots: bool) -> Iterator[None]:
        """The second slot is that of the neighboring process, whose test must end first."""
        slots = sorted({self._worker_index, self._worker_index ^ needs_two_slots})
        with ExitStack() as stack:
            for slot in slots:
                lock_file = stack.enter_context(open(self._lock_directory / f"slot-{slot}.lock", "w"))
                fcntl.flock(lock_file, fcntl.LOCK_EX)
            self._set_affinity(slots)
            stack.callback(self._set_affinity, [self._worker_index])
            yield

    def _set_affinity(self, slots: list[int]) -> None:
        os.sched_setaffinity(0, {self._cores[(slot * SLOT_CORE_COUNT + offset) % len(self._cores)]
                                 for slot in slots for offset in range(SLOT_CORE_COUNT)})
