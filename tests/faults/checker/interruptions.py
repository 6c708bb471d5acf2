"""Finds in the nodes' traces the step in which each epoch was interrupted."""

import csv
import itertools
from collections import Counter, defaultdict
from pathlib import Path

from ..history import History
from .job_history import split_by_job

MIN_HASHED_STATE_COUNT = 1 << 23
MIN_HASH_ROUND_COUNT = 16
MAX_PLAIN_ROUND_OPERATION_COUNT = 12


def find_last_step(trace_path: Path, state_count: int) -> str:
    with trace_path.open() as file:  # The last line of a killed node is incomplete.
        positions = [(row["phase"], int(row["round"])) for row in csv.DictReader(file) if row["kind"]]
    phase, round_number = positions[-1] if positions else ("an unknown step", 0)
    if phase != "rounds":
        return phase
    if state_count >= MIN_HASHED_STATE_COUNT and round_number < MIN_HASH_ROUND_COUNT:
        return "hash rounds"
    _, last_operations = next(itertools.groupby(reversed(positions)))
    return "a jump" if len(list(last_operations)) > MAX_PLAIN_ROUND_OPERATION_COUNT else "rounds"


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
