"""Holds the first jobs of a schedule at a pause point, so that a fault or a preemption cannot miss them."""

import os
import threading
from pathlib import Path

from support.pause_points import DIRECTORY_VARIABLE, JobPause

from .schedule import HeldKill, HeldPreemption
from .testbed import poll_until


class JobHold:
    def __init__(self, step: HeldKill | HeldPreemption | None, directory: Path) -> None:
        """Must precede the start of the nodes. Without `step`, no job is held."""
        self._step = step
        self._pauses: dict[str, JobPause] = {}
        self._lock = threading.Lock()
        self._may_start_other_jobs = threading.Event()
        directory.mkdir()
        os.environ[DIRECTORY_VARIABLE] = str(directory)

    def add_job(self, name: str) -> None:
        """Must precede the submission of the job. Blocks while another job must start first."""
        with self._lock:
            if isinstance(self._step, HeldKill):
                self._pauses[name] = JobPause(name, step=self._step.step_name)
            if not isinstance(self._step, HeldPreemption):
                return
            if f"-client{self._step.client_index}-" in name:
                self._pauses[name] = JobPause(name)
                return
        self._may_start_other_jobs.wait()

    def wait_for_held_job(self) -> str:
        """Returns the job's name, or raises TimeoutError."""
        def list_held_jobs() -> list[str]:
            with self._lock:
                return [name for name, pause in self._pauses.items() if pause.read_position()]

        name: str = poll_until(list_held_jobs, f"a job pauses for {self._step}")[0]
        if isinstance(self._step, HeldKill):
            for _ in range(self._step.skipped_report_count):
                self._pauses[name].move_to(step=self._step.step_name)
                poll_until(self._pauses[name].read_position, f"job {name} pauses again for {self._step}")
        self._may_start_other_jobs.set()
        return name

    def release_jobs(self) -> None:
        with self._lock:
            self._step = None
            for pause in self._pauses.values():
                pause.release_job()
        self._may_start_other_jobs.set()
