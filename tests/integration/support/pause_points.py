"""Holds a job at a chosen point, so that no test races it. See "Pause points" in docs/design/testing.md."""

import itertools
import json
import os
from pathlib import Path
from typing import Any

from .local_cluster import CommandRunner, wait_until

DIRECTORY_VARIABLE = "DFAMIN_TEST_PAUSE_DIRECTORY"  # tests/conftest.py sets it for all nodes of a process.
CONDITION_NUMBERS = itertools.count()


class JobPause:
    """Every epoch of the job `name` that starts from now on pauses at the first point that meets the
    condition, until `release_job` or the end of a `with` block. The arguments are those of `move_to`."""

    def __init__(self, name: str, **condition: Any) -> None:
        self._name = name
        self._file = Path(os.environ[DIRECTORY_VARIABLE], f"{name}.pause")
        self._marker = self._file.with_suffix(".paused")
        self.move_to(**condition)

    def __enter__(self) -> "JobPause":
        return self

    def __exit__(self, *_: object) -> None:
        self.release_job()

    def move_to(self, phase: str = "", min_round: int = 0, step: str = "", is_save: bool = False) -> None:
        """A paused job continues to the next point that meets this condition. The default is any point."""
        self._condition = {"phase": phase, "round": min_round, "step": step, "is_save": is_save,
                           "number": next(CONDITION_NUMBERS)}
        temporary_file = self._file.with_suffix(".new")
        temporary_file.write_text(json.dumps(self._condition))
        temporary_file.replace(self._file)

    def read_position(self) -> dict[str, Any]:
        """Returns the point at which the job has paused for the current condition, or an empty dictionary."""
        position = json.loads(self._marker.read_text()) if self._marker.exists() else {}
        return position if position.get("number") == self._condition["number"] else {}

    def wait_until_reached(self, cluster: CommandRunner) -> Any:
        """Returns the job's status once it shows the point. With `is_save`, the checkpoint is committed."""
        def get_paused_status() -> Any:
            # The marker is read first, so that the status is not older than the pause.
            position = self.read_position()
            status = cluster.run_json("status", self._name)
            assert status["state"] not in ("complete", "failed"), f"no pause at {self._condition}: {status}"
            if not position or status["state"] != "running":
                return None
            if self._condition["is_save"]:
                return status["committed_round"] >= position["round"] and status
            phase = "load" if status["phase"] == "grouping" else status["phase"]  # As the ranks name it.
            return phase == position["phase"] and status["round"] >= position["round"] and status

        return wait_until(get_paused_status)

    def release_job(self) -> None:
        self._file.unlink(missing_ok=True)
        self._marker.unlink(missing_ok=True)
