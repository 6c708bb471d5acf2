#!/usr/bin/env python3
"""Shows when nodes reach a job's operations, and why the last are last. See docs/reference/tracing.md."""

import math
from collections import defaultdict
from collections.abc import Sequence
from statistics import fmean, median

from summarize_trace import LABELS, find_epochs, merge_rows, parse_arguments, read_rows

Row = dict[str, str]
Seconds = dict[str, float]

WAITS = ("core", "host", "lookups", "storage")
TABLES = {"arrival": ("operations", "50%", "90%", "last", "end"),
          "up to the 90%": ("computing", *WAITS, "other ranks", "disk", "steal"),
          "the last node": ("slower processor", "more work", *(f"more {wait}" for wait in WAITS))}


def read_seconds(row: Row, column: str) -> float:
    return int(row.get(column, 0)) / 1e6  # Earlier releases write fewer columns.


def divide_time(row: Row, total_seconds: float) -> Seconds:
    """Divides `total_seconds` in the proportions of the mean rank's time before the operation."""
    parts = {"computing": read_seconds(row, "compute_cpu_us"), "core": read_seconds(row, "runnable_us"),
             "lookups": max(read_seconds(row, "lookup_us"), 0)}
    other_seconds = max(read_seconds(row, "compute_us") - sum(parts.values()), 0)
    parts["host"] = min(other_seconds, read_seconds(row, "steal_us"))
    parts["storage"] = other_seconds - parts["host"]
    return {name: total_seconds * seconds / (sum(parts.values()) or 1) for name, seconds in parts.items()}


def compute_slowdowns(operations: Sequence[dict[str, Row]]) -> dict[str, float]:
    """Returns each node's processor time in the whole job, over that of the median node."""
    totals = {node: sum(read_seconds(rows[node], "compute_cpu_us") for rows in operations)
              for node in operations[0]}
    median_total = median(totals.values())
    return {node: total / median_total for node, total in totals.items()}


def analyze_operation(rows: dict[str, Row], slowdowns: dict[str, float]) -> Seconds:
    arrivals = {node: read_seconds(row, "max_compute_us") for node, row in rows.items()}
    nodes = sorted(rows, key=arrivals.__getitem__)
    median_node, late_node, last_node = (nodes[math.ceil(share * len(nodes)) - 1] for share in (0.5, 0.9, 1))
    result = {"operations": 1, "50%": arrivals[median_node], "90%": arrivals[late_node],
              "last": arrivals[last_node]}

    activities = [divide_time(row, min(read_seconds(row, "compute_us"), result["90%"]))
                  for row in rows.values()]
    for name in ("computing", *WAITS):
        result[name] = fmean(activity[name] for activity in activities)
    result["other ranks"] = result["90%"] - sum(result[name] for name in ("computing", *WAITS))
    for name in ("disk", "steal"):
        result[name] = fmean(read_seconds(row, f"{name}_us") for row in rows.values())

    last, typical = (divide_time(rows[node], arrivals[node]) for node in (last_node, median_node))
    extra_seconds = last["computing"] - typical["computing"]
    result["slower processor"] = max(0, min(extra_seconds, typical["computing"] * (slowdowns[last_node] - 1)))
    result["more work"] = extra_seconds - result["slower processor"]
    return result | {f"more {wait}": last[wait] - typical[wait] for wait in WAITS}


def print_tables(groups: dict[str, list[Seconds]]) -> None:
    for title, columns in TABLES.items():
        print(f"\n| {title} | {' | '.join(columns)} |\n| --- |{' ---: |' * len(columns)}")
        for label, group in groups.items():
            sums = (f"{round(sum(seconds[column] for seconds in group), 3):g}" for column in columns)
            print(f"| {label} | {' | '.join(sums)} |")


def main() -> None:
    arguments = parse_arguments(__doc__)
    for (epoch_id, job), files in find_epochs(arguments.directory, arguments.job).items():
        operations = read_rows(files)
        if not operations:
            continue
        slowdowns = compute_slowdowns(operations)
        groups = defaultdict(list)
        for index, rows in enumerate(operations):
            operation = merge_rows(index, rows, operations[index - 1] if index else {})
            groups[LABELS[arguments.by](operation)].append(
                analyze_operation(rows, slowdowns) | {"end": operation.seconds["wall"]})
        print(f"\njob {job}, epoch {epoch_id}, {len(files)} nodes")
        print_tables(groups | {"total": [seconds for group in groups.values() for seconds in group]})


if __name__ == "__main__":
    main()
