#!/usr/bin/env python3
"""Summarizes the traces of all nodes, for each epoch of each job. See docs/reference/tracing.md."""

import argparse
import csv
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

TIME_COLUMNS = ("wall", "compute", "cpu", "slowest", "codec", "network", "process")


@dataclass(frozen=True)
class Operation:
    """One collective operation on all nodes. Compares no clocks of different nodes."""

    index: int
    phase: str
    round: int
    step: str
    kind: str
    seconds: dict[str, float]
    mean_bytes: float
    max_bytes: int
    slowest_node: str


def merge_rows(index: int, rows: dict[str, dict[str, str]], previous: dict[str, dict[str, str]]) -> Operation:
    def read_column(column: str) -> list[int]:
        return [int(row[column]) for row in rows.values()]

    def get_wall_time(node: str) -> int:
        if node in previous:
            return int(rows[node]["end_us"]) - int(previous[node]["end_us"])
        return int(rows[node]["max_compute_us"]) + int(rows[node]["call_us"])

    first_row = next(iter(rows.values()))
    # The last node to arrive waits least. In a gather or a broadcast, some nodes never wait.
    is_barrier = first_row["kind"] in ("exchange", "sparse")
    microseconds = {
        "wall": fmean(get_wall_time(node) for node in rows),
        "compute": fmean(read_column("compute_us")),
        "cpu": fmean(read_column("compute_cpu_us")),
        "slowest": max(read_column("max_compute_us")),
        "codec": fmean(read_column("call_us")) - fmean(read_column("network_us")),
        "network": min(read_column("network_us")) if is_barrier else 0,
        "process": fmean(read_column("process_cpu_us")),
    }
    return Operation(
        index=index, phase=first_row["phase"], round=int(first_row["round"]), kind=first_row["kind"],
        step=first_row["step"],
        seconds={column: value / 1e6 for column, value in microseconds.items()},
        mean_bytes=fmean(read_column("bytes")), max_bytes=max(read_column("bytes")),
        slowest_node=max(rows, key=lambda node: int(rows[node]["max_compute_us"])))


def read_rows(files: dict[str, Path]) -> list[dict[str, dict[str, str]]]:
    """Returns the row of each node for the operations that all have recorded. Ignores an incomplete line."""
    traces = [csv.DictReader(file.read_text().split("\n")[:-1]) for file in files.values()]
    return [dict(zip(files, node_rows)) for node_rows in zip(*traces)]


def read_operations(files: dict[str, Path]) -> list[Operation]:
    rows = read_rows(files)
    return [merge_rows(index, rows[index], rows[index - 1] if index else {}) for index in range(len(rows))]


def format_group(label: str, operations: Sequence[Operation]) -> str:
    delays: dict[str, float] = defaultdict(float)
    for operation in operations:
        delays[operation.slowest_node] += operation.seconds["slowest"] - operation.seconds["compute"]
    counts = Counter(operation.slowest_node for operation in operations)
    slowest_nodes = sorted(delays, key=lambda node: -delays[node])[:3]
    times = "".join(f"{sum(operation.seconds[column] for operation in operations):9.3f}"
                    for column in TIME_COLUMNS)
    return (f"{label:48}{len(operations):6}{times}"
            f"{sum(operation.mean_bytes for operation in operations) / 1e6:9.2f}"
            f"{sum(operation.max_bytes for operation in operations) / 1e6:9.2f}  "
            + ", ".join(f"{node} ({counts[node]}x, {delays[node]:.2f} s)" for node in slowest_nodes))


LABELS: dict[str, Callable[[Operation], str]] = {
    "phase": lambda operation: operation.phase,
    "step": lambda operation: f"{operation.phase}: {operation.step}",
    "round": lambda operation: f"{operation.phase} {operation.round}",
    "operation": lambda operation: f"{operation.index} {operation.phase} {operation.round} {operation.kind}",
}


def find_epochs(directory: Path, selected_job: str | None) -> dict[tuple[int, str], dict[str, Path]]:
    """Returns the file of each node, by ascending epoch and job."""
    epochs: dict[tuple[int, str], dict[str, Path]] = defaultdict(dict)
    for file in sorted(directory.rglob("*.trace.csv")):
        job, epoch, node = file.name.removesuffix(".trace.csv").rsplit(".", 2)
        if selected_job in (None, job):
            epochs[int(epoch), job][node] = file
    if not epochs:
        raise SystemExit(f"{directory}: no matching *.trace.csv file")
    return dict(sorted(epochs.items()))


def parse_arguments(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("directory", type=Path, help="searched recursively for JOB.EPOCH.NODE.trace.csv")
    parser.add_argument("--job", help="only this job")
    parser.add_argument("--by", choices=LABELS, default="phase", help="the grouping (default: phase)")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments(__doc__)
    for (epoch_id, job), files in find_epochs(arguments.directory, arguments.job).items():
        operations = read_operations(files)
        groups = defaultdict(list)
        for operation in operations:
            groups[LABELS[arguments.by](operation)].append(operation)
        print(f"job {job}, epoch {epoch_id}, {len(files)} nodes")
        headings = "".join(f"{column:>9}" for column in (*TIME_COLUMNS, "MB", "max MB"))
        print(f"{arguments.by:48}{'count':>6}{headings}  slowest nodes")
        for label, group in (*groups.items(), ("total", operations)):
            print(format_group(label, group))


if __name__ == "__main__":
    main()
