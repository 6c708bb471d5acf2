"""Finds in the nodes' traces the step in which each epoch was interrupted."""

import csv
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

from ..history import History


def group_by_epoch(trace_paths: Iterable[Path]) -> list[list[Path]]:
    """Returns the paths of each epoch, oldest epoch first."""
    paths_by_epoch = defaultdict(list)
    for path in trace_paths:
        paths_by_epoch[int(path.name.split(".")[1])].append(path)
    return [paths for _, paths in sorted(paths_by_epoch.items())]


def read_operations(trace_path: Path) -> list[dict[str, str]]:
    whole_lines = trace_path.read_text().split("\n")[:-1]  # The last line of a killed node may be incomplete.
    return list(csv.DictReader(whole_lines))


def count_interruptions(history: History, trace_directory: Path) -> Counter[str]:
    """Counts the phase and the step of the last operation that any node of the epoch finished."""
    counts: Counter[str] = Counter()
    for event in history.select_events("job"):
        for paths in group_by_epoch(trace_directory.glob(f"{event['job']}.*.trace.csv"))[:-1]:
            for operation in max(map(read_operations, paths), key=len)[-1:]:
                counts[f"epochs interrupted in {operation['phase']}"] += 1
                if operation["step"]:
                    counts[f"epochs interrupted in step `{operation['step']}`"] += 1
    return counts
