"""Finds in the nodes' traces the step in which each epoch was interrupted."""

import csv
from collections import Counter, defaultdict
from pathlib import Path

from ..history import History
from .job_history import split_by_job

MIN_HASHED_STATE_COUNT = 1 << 23
MIN_HASH_ROUND_COUNT = 16


def find_last_step(trace_path: Path, state_count: int) -> str:
    lines = trace_path.read_text().split("\n")[:-1]  # The last line of a killed node is incomplete.
    rows = list(csv.DictReader(lines))
    if not rows:
        return "an unknown step"
    if rows[-1]["phase"] != "rounds":
        return rows[-1]["phase"]
    if state_count >= MIN_HASHED_STATE_COUNT and int(rows[-1]["round"]) < MIN_HASH_ROUND_COUNT:
        return "hash rounds"
    step = rows[-1].get("step", "").partition(":")[0]  # The previous release has no such column.
    return f"a {step}" if step in ("jump", "round batch") else "rounds"


def count_interruptions(history: History, trace_directory: Path) -> Counter[str]:
    """If all nodes of an epoch were killed, their traces lack up to about 150 operations."""
    counts: Counter[str] = Counter()
    for job in split_by_job(history):
        paths_by_epoch = defaultdict(list)
        for path in trace_directory.glob(f"{job.name}.*.trace.csv"):
            paths_by_epoch[int(path.name.split(".")[1])].append(path)
        for epoch in sorted(paths_by_epoch)[:-1]:
            longest_path = max(paths_by_epoch[epoch], key=lambda path: path.read_bytes().count(b"\n"))
            step = find_last_step(longest_path, job.observations[-1].status["state_count"])
            counts[f"epochs interrupted in {step}"] += 1
    return counts
