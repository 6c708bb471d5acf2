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
    def reserve_cores(self, is_compute_bound: bool, needs_low_load: bool) -> Iterator[None]:
        """A compute-bound test also gets the slot of the neighboring process, whose test must end first. One
        that `needs_low_load` overlaps with no other compute-bound test on any cores."""
        slots = sorted({self._worker_index, self._worker_index ^ is_compute_bound})
        locks = {"machine": fcntl.LOCK_EX if needs_low_load else fcntl.LOCK_SH} if is_compute_bound else {}
        locks |= {f"slot-{slot}": fcntl.LOCK_EX for slot in slots}
        with ExitStack() as stack:
            for name, mode in locks.items():
                fcntl.flock(stack.enter_context(open(self._lock_directory / f"{name}.lock", "w")), mode)
            self._set_affinity(slots)
            stack.callback(self._set_affinity, [self._worker_index])
            yield

    def _set_affinity(self, slots: list[int]) -> None:
        os.sched_setaffinity(0, {self._cores[(slot * SLOT_CORE_COUNT + offset) % len(self._cores)]
                                 for slot in slots for offset in range(SLOT_CORE_COUNT)})
