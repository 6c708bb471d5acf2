"""Counts what only the node logs show of a run."""

from collections import Counter
from pathlib import Path

LOG_TEXTS = {
    "rebuilds": "event=rebuild_finished",
    "scratch files": "event=scratch_file_created",
    "workers of epochs with unequal shares": "has_equal_shares=false",
}


def count_log_events(log_directory: Path) -> Counter[str]:
    logs = "".join(path.read_text(errors="replace") for path in log_directory.glob("node-*.log"))
    return Counter({name: logs.count(text) for name, text in LOG_TEXTS.items()})
