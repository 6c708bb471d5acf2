"""Follows the node logs and the history. Most phases of a small job are too short to find by polling."""

import re
import time
from pathlib import Path

from .testbed import HISTORY_FILE

ENGINE_PHASES = ("reachability", "index", "rounds", "output", "verification")
TRIGGER_PATTERNS = {
    "upload": "event=job_created",
    "queue": "event=job_accepted",
    "load": "event=epoch_joined",
    **{phase: f"event=phase_started .*phase={phase}" for phase in ENGINE_PHASES},
    "commit": r'"committed_round": [1-9]\d*, "created_at": [\d.]+, "digest": null',
    "completion": "event=phase_started .*phase=done",
    "download": '"command": "download", "client": "[^"]*client',
    "recovery": "event=fault_detected",
    "member_removal": "removed this node's etcd member",
    "immediate": "",
}
POLL_INTERVAL_SECONDS = 0.004


class LogWatcher:
    def __init__(self, directory: Path) -> None:
        self.committer = 0  # The node that most recently had rank 0 of a job.
        self._directory = directory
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
            if re.search(TRIGGER_PATTERNS[trigger], self._read_new_text(paths)):
                return True
            time.sleep(POLL_INTERVAL_SECONDS)
        return False

    def _read_new_text(self, paths: list[Path]) -> str:
        texts = []
        for path in paths:
            if path.stat().st_size == self._offsets.setdefault(path, 0):
                continue
            with path.open("rb") as file:
                file.seek(self._offsets[path])
                texts.append(file.read().decode(errors="replace"))
                self._offsets[path] = file.tell()
            if "event=phase_started" in texts[-1]:
                self.committer = int(path.stem.removeprefix("node-"))
        return "\n".join(texts)
