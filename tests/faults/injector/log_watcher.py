"""Follows the node logs, the traces and the history. Most steps of a job are too short to find by polling."""

import json
import re
import time
from collections.abc import Iterator
from pathlib import Path

from ..checker.interruptions import group_by_epoch
from ..history import Status
from .testbed import HISTORY_FILE, TRACE_DIRECTORY_NAME

ENGINE_PHASES = ("reachability", "index", "rounds", "output", "verification")
# These need ClusterOptions.writes_traces.
TRACE_PATTERNS = {
    "closure": ",solving a closure$",
    "late_closure": ",rounds,([5-9]|[1-9][0-9]),.*,solving a closure$",
    "path_hash": ",path hash$",
    "tenth_round": ",rounds,10,",
    "sweep_split": ",splitting blocks$",
    "index_round": ",rounds,[1-9][0-9]*,.*,$",  # Unlike a sweep round, it names no step.
    "late_index_round": ",rounds,70,",
    "jump": ",jump",
    "jump_values": ",jump$",
    "record_shuffle": ",shuffling records$",
    "label_numbering": ",numbering labels$",
    "grouping_check": ",checking (records|grouped rows)$",
    "row_shuffle": ",shuffling rows$",
    "renumbering": ",renumbering rows$",
    "restoration": ",restoring",
    "renumbering_check": ",checking the state map$",
}
TRIGGER_PATTERNS = {
    **TRACE_PATTERNS,
    "upload": "event=job_created",
    "queue": "event=job_accepted",
    "load": "event=epoch_joined",
    **{phase: f"event=phase_started .*phase={phase}" for phase in ENGINE_PHASES},
    "completion": "event=phase_started .*phase=done",
    "download": '"command": "download", "client": "[^"]*client',
    "recovery": "event=fault_detected",
    "member_removal": "removed this node's etcd member",
    "stolen_task": "event=tasks_stolen",
    **{f"spilled_{content}": f"event=scratch_file_created content={content}"
       for content in ("rows", "runs", "index")},
    "immediate": "",
}
POLL_INTERVAL_SECONDS = 0.004


def parse_unfinished_statuses(text: str) -> Iterator[Status]:
    for line in text.splitlines():
        if line.startswith('{"type": "reply"'):
            output = json.loads(line)["reply"]["output"] or []
            yield from (status for status in (output if isinstance(output, list) else [output])
                        if "committed_round" in status and status["digest"] is None)


def matches_trigger(trigger: str, text: str) -> bool:
    if trigger == "commit":
        return any(status["committed_round"] > 0 for status in parse_unfinished_statuses(text))
    return re.search(TRIGGER_PATTERNS[trigger], text, re.MULTILINE) is not None


class LogWatcher:
    def __init__(self, directory: Path) -> None:
        self.committer = 0  # The node that most recently had rank 0 of a job.
        self.rebuilder = 0  # The node that most recently rebuilt etcd.
        self._directory = directory
        self._offsets: dict[Path, int] = {}

    def wait_for_trigger(self, trigger: str, timeout: float, includes_backlog: bool = False) -> bool:
        """Returns whether a matching line was written within `timeout` seconds from now.

        With `includes_backlog`, the lines since the previous call count too.
        """
        paths = [self._directory / HISTORY_FILE, *self._directory.glob("node-*.log")]
        if not includes_backlog:
            self._read_new_text(sorted(paths + self._list_traces(), key=lambda path: path.stat().st_mtime))
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline:
            traces = self._list_traces() if trigger in TRACE_PATTERNS else []
            if matches_trigger(trigger, self._read_new_text(paths + traces)):
                return True
            time.sleep(POLL_INTERVAL_SECONDS)
        return False

    def _list_traces(self) -> list[Path]:
        """Returns those of the latest epoch."""
        epochs = group_by_epoch((self._directory / TRACE_DIRECTORY_NAME).glob("*.trace.csv"))
        return epochs[-1] if epochs else []

    def _read_new_text(self, paths: list[Path]) -> str:
        texts = []
        for path in paths:
            if path.stat().st_size == self._offsets.setdefault(path, 0):
                continue
            with path.open("rb") as file:
                file.seek(self._offsets[path])
                content = file.read()
            whole_lines = content[:content.rfind(b"\n") + 1]
            texts.append(whole_lines.decode(errors="replace"))
            self._offsets[path] += len(whole_lines)
            if "event=phase_started" in texts[-1]:
                self.committer = int(path.stem.removeprefix("node-"))
            if "event=rebuild_finished" in texts[-1]:
                self.rebuilder = int(path.stem.removeprefix("node-"))
        return "\n".join(texts)
