"""Holds the first jobs of a schedule at a pause point, so that a fault cannot miss a short step."""

import os
import threading
from pathlib import Path

from support.pause_points import DIRECTORY_VARIABLE, JobPause

from .schedule import HeldKill
from .testbed import poll_until


class JobHold:
    def __init__(self, held_kill: HeldKill | None, directory: Path) -> None:
        """Must precede the start of the nodes. Without `held_kill`, no job is held."""
        self._held_kill = held_kill
        self._pauses: dict[str, JobPause] = {}
        self._lock = threading.Lock()
        directory.mkdir()
        os.environ[DIRECTORY_VARIABLE] = str(directory)

    def add_job(self, name: str) -> None:
        """Must precede the submission of the job."""
        with self._lock:
            if self._held_kill:
                self._pauses[name] = JobPause(name, step=self._held_kill.step_name)

    def wait_for_held_job(self) -> str:
        """Returns the job's name, or raises TimeoutError."""
        assert self._held_kill
        step_name = self._held_kill.step_name

        def list_held_jobs() -> list[str]:
            with self._lock:
                return [name for name, pause in self._pauses.items() if pause.read_position()]

        name: str = poll_until(list_held_jobs, f"a job pauses in the step `{step_name}`")[0]
        for _ in range(self._held_kill.skipped_report_count):
            self._pauses[name].move_to(step=step_name)
            poll_until(self._pauses[name].read_position, f"job {name} pauses again in the step `{step_name}`")
        return name

    def release_jobs(self) -> None:
        with self._lock:
            self._held_kill = None
            for pause in self._pauses.values():
                pause.release_job()
