"""Runs schedules, each in its own sandbox, and checks their histories."""

import os
import shutil
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

from support.local_cluster import BINARY, PROJECT_DIRECTORY

from .checker import Violation, check_history
from .checker.coverage import count_coverage, format_coverage
from .checker.interruptions import count_interruptions
from .checker.log_coverage import count_log_events
from .clients.workloads import prepare_workloads
from .history import read_history
from .injector.sandbox import find_missing_requirement, make_sandbox_command
from .injector.schedule_names import get_schedule
from .injector.testbed import HISTORY_FILE, TRACE_DIRECTORY_NAME

INPUT_DIRECTORY_NAME = "inputs"


@dataclass(frozen=True)
class Outcome:
    violations: list[Violation]
    coverage: Counter[str]


class Campaign:
    def __init__(self, directory: Path, binary: Path = BINARY, input_directory: Path | None = None) -> None:
        """Tests `binary`. The expected results never come from it, unless it is the default."""
        if requirement := find_missing_requirement():
            raise SystemExit(requirement)
        self._directory = directory.resolve()
        self._binary = binary
        self._input_directory = (input_directory or directory / INPUT_DIRECTORY_NAME).resolve()

    def run_schedule(self, name: str) -> Outcome:
        """Leaves the history and the node logs in the subdirectory `name`."""
        prepare_workloads(self._input_directory, get_schedule(name).workloads)
        output_directory = self._directory / name
        shutil.rmtree(output_directory, ignore_errors=True)
        output_directory.mkdir(parents=True)
        process = subprocess.run(
            make_sandbox_command("-m", "tests.faults.injector", name, self._input_directory,
                                 output_directory),
            cwd=PROJECT_DIRECTORY, env={**os.environ, "DFAMIN_BINARY": str(self._binary)},
            stderr=subprocess.PIPE, text=True)
        if process.returncode != 0:
            message = f"exit code {process.returncode}: {process.stderr}"
            return Outcome([Violation("harness_error", message)], Counter())
        history = read_history(output_directory / HISTORY_FILE)
        interruptions = count_interruptions(history, output_directory / TRACE_DIRECTORY_NAME)
        coverage = count_coverage(history) + interruptions + count_log_events(output_directory)
        return Outcome(check_history(history), coverage)

    def run_schedules(self, names: list[str], parallel_count: int) -> int:
        """Prints each outcome and the total coverage. Returns the number of schedules with a violation."""
        coverage: Counter[str] = Counter()
        failure_count = 0
        with ThreadPoolExecutor(parallel_count) as executor:
            futures = {executor.submit(self.run_schedule, name): name for name in names}
            for future in as_completed(futures):
                outcome = future.result()
                coverage += outcome.coverage
                failure_count += bool(outcome.violations)
                print(f"schedule {futures[future]}: {'FAILED' if outcome.violations else 'passed'}",
                      *outcome.violations, sep="\n  ", flush=True)
        print(format_coverage(coverage))
        print(f"{len(names) - failure_count} passed, {failure_count} failed")
        return failure_count
