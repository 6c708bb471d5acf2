"""Follows the node logs and the history. Most phases of a small job are too short to find by polling."""

import json
import re
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from ..clients.recording_client import RecordingClient
from ..history import Status
from .testbed import HISTORY_FILE

ENGINE_PHASES = ("reachability", "index", "rounds", "output", "verification")
TRIGGER_PATTERNS = {
    "upload": "event=job_created",
    "queue": "event=job_accepted",
    "load": "event=epoch_joined",
    **{phase: f"event=phase_started .*phase={phase}" for phase in ENGINE_PHASES},
    "completion": "event=phase_started .*phase=done",
    "download": '"command": "download", "client": "[^"]*client',
    "recovery": "event=fault_detected",
    "member_removal": "removed this node's etcd member",
    "immediate": "",
}
HASH_ROUNDS_PER_PASS = 8
# Conditions on the status of an unfinished job, as any client has received it.
STATUS_TRIGGERS: dict[str, Callable[[Status], bool]] = {
    "commit": lambda status: status["committed_round"] > 0,
    # A jump starts by committing all finished rounds. Otherwise commits lag behind.
    "jump": lambda status: status["phase"] == "rounds" and status["committed_round"] == status["round"] > 0,
    "batch": lambda status: (status.get("step") or {}).get("name") == "round batch",
    "first_hash_pass": lambda status: status["committed_round"] == HASH_ROUNDS_PER_PASS,
}
BRIEF_STATUS_TRIGGERS = ("jump", "batch", "first_hash_pass")  # The observers poll too rarely for these.
POLL_INTERVAL_SECONDS = 0.004


def parse_unfinished_statuses(text: str) -> Iterator[Status]:
    for line in text.splitlines():
        if line.startswith('{"type": "reply"'):
            output = json.loads(line)["reply"]["output"] or []
            yield from (status for status in (output if isinstance(output, list) else [output])
                        if "committed_round" in status and status["digest"] is None)


def matches_trigger(trigger: str, text: str) -> bool:
    if trigger in STATUS_TRIGGERS:
        return any(map(STATUS_TRIGGERS[trigger], parse_unfinished_statuses(text)))
    return re.search(TRIGGER_PATTERNS[trigger], text) is not None


class LogWatcher:
    def __init__(self, directory: Path, client: RecordingClient) -> None:
        self.committer = 0  # The node that most recently had rank 0 of a job.
        self._directory = directory
        self._client = client
        self._offsets: dict[Path, int] = {}

    def wait_for_trigger(self, trigger: str, timeout: float, includes_backlog: bool = False) -> bool:
        """Returns whether a matching line was written within `timeout` seconds from now.

        With `includes_backlog`, the lines since the previous call count too.
        """
        paths = [self._directory / HISTORY_FILE, *self._directory.glob("node-*.log")]
        if not includes_backlog:
            self._read_new_text(sorted(paths, key=lambda path: path.stat().st_mtime))
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline:
            if matches_trigger(trigger, self._read_new_text(paths)):
                return True
            if trigger in BRIEF_STATUS_TRIGGERS:
                self._client.run_command("jobs", None, "--retry-timeout", 0)
            time.sleep(POLL_INTERVAL_SECONDS)
        return False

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
        return "\n".join(texts)
