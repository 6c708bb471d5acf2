"""The history file: one JSON object per line, with a `type` and a `time` from a single monotonic clock.

Types that the checker reads:
    job        `job` will be submitted, and its result must be `expected`
    reply      a command has ended; see Reply
    progress   from `start_time` until now the cluster had to accept and complete a job
    busy       from `start_time` until now jobs were waiting, and some job had to keep advancing
    progress_postponed  a progress check was left for a repetition of its fault
    healed     no more faults follow
    timeout    the cluster did not reach `condition`
    node_exit  a node ended by itself
    peak_memory  a node's process had at most `peak_mib` resident, and the limit `limit_mib`
    upgraded   from now on, all nodes and new commands run the current release
    checkpoints_lost  all copies of all checkpoints were deleted
Other types (request, fault_start, fault_end, voter_rejoined) are for readers, for fault triggers and for
coverage.
"""

import json
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Event = dict[str, Any]
Status = dict[str, Any]
PROGRESS_EVENT_TYPES = ("progress", "busy")  # Every progress check records both.


@dataclass(frozen=True)
class Reply:
    """The outcome of one command. It took effect, if at all, after `start_time`."""

    client: str
    command: str
    job: str | None
    start_time: float
    end_time: float
    exit_code: int | None  # None if the command hung and was killed.
    output: Any = None  # The parsed standard output.
    error: str = ""  # The last line of the standard error.
    files: dict[str, str] = field(default_factory=dict)  # SHA-256 by name, of what a download left.


class HistoryWriter:
    """Thread-safe."""

    def __init__(self, path: Path) -> None:
        path.write_text("")
        self._path = path
        self._lock = threading.Lock()
        self._clock_offset = time.time() - time.monotonic()

    def get_time(self) -> float:
        return self._clock_offset + time.monotonic()

    def record_event(self, event_type: str, **fields: Any) -> None:
        with self._lock, self._path.open("a") as file:
            print(json.dumps({"type": event_type, "time": self.get_time(), **fields}), file=file)


class History:
    def __init__(self, events: list[Event]) -> None:
        self.events = events
        self.replies = [Reply(**event["reply"]) for event in self.select_events("reply")]

    def get_upgrade_time(self) -> float:
        """Returns until when the previous release ran, or 0."""
        return max((event["time"] for event in self.select_events("upgraded")), default=0)

    def select_events(self, event_type: str) -> list[Event]:
        return [event for event in self.events if event["type"] == event_type]


def read_history(path: Path) -> History:
    return History([json.loads(line) for line in path.read_text().splitlines()])
