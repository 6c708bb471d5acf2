"""What the benchmark scripts share: timing a process, running a local cluster and formatting a sample."""

import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

PROJECT_DIRECTORY = Path(__file__).resolve().parents[1]
DEFAULT_BINARY = Path(os.environ.get("DFAMIN_BINARY", PROJECT_DIRECTORY / "build/release/dfamin"))
FAMILIES = ("ids", "product", "sink", "random", "counter", "literal", "layered", "cycle", "mixed")


@dataclass(frozen=True)
class Measurement:
    seconds: float
    peak_bytes: int
    output: str

    def parse_report(self) -> dict[str, Any]:
        return json.loads(self.output)


def measure_process(*command: object) -> Measurement:
    """Returns the wall time, peak resident memory and standard output of `command`. Exits if it fails."""
    arguments = [str(argument) for argument in command]
    with tempfile.TemporaryFile("w+") as output, tempfile.TemporaryFile("w+") as errors:
        start_time = time.perf_counter()
        with subprocess.Popen(arguments, stdout=output, stderr=errors) as process:
            _, status, usage = os.wait4(process.pid, 0)
            process.returncode = os.waitstatus_to_exitcode(status)
        seconds = time.perf_counter() - start_time
        output.seek(0)
        errors.seek(0)
        if process.returncode != 0:
            raise SystemExit(f"{' '.join(arguments)}: exit code {process.returncode}\n{errors.read()}")
        return Measurement(seconds, usage.ru_maxrss * 1024, output.read())


def run_json(*command: object) -> dict[str, Any]:
    return measure_process(*command, "--json").parse_report()


@contextmanager
def run_cluster(binary: object, directory: Path, node_count: int,
                *arguments: object) -> Iterator[tuple[str, Path]]:
    """Runs a local cluster, with further `arguments` of `cluster up`. Yields the option that selects it."""
    try:
        measure_process(binary, "cluster", "up", "--nodes", node_count, "--directory", directory, *arguments)
        yield "--config", directory / "client.toml"
    finally:
        measure_process(binary, "cluster", "down", "--directory", directory)


def create_job(binary: object, job: str, *config: object) -> tuple[object, ...]:
    """Returns the option that identifies the job's input. Releases without `create` need none."""
    if "  create " not in measure_process(binary, "--help").output:
        return ()
    return "--job-id", run_json(binary, "create", job, *config)["job_id"]


def require_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise SystemExit(f"wrong result: {description} is {actual}, expected {expected}")


def format_spread(values: Sequence[float]) -> str:
    """Returns the median and, in parentheses, the range."""
    digits = 3 if min(values) < 1 else 2
    return f"{statistics.median(values):.{digits}f} ({min(values):.{digits}f}-{max(values):.{digits}f})"


def print_row(cells: Sequence[str]) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def print_header(cells: Sequence[str]) -> None:
    print_row(cells)
    print_row(["---"] * len(cells))
