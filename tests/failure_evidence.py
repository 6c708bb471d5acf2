"""What the report of a failed test says about its nodes and about the machine."""

import os
import time
from collections import deque
from pathlib import Path

LOG_LINE_COUNT = 25
MAX_LOG_COUNT = 12
MAX_LINE_LENGTH = 300


def read_delay_seconds() -> dict[str, float]:
    """Returns counters of the time in which processes could not run. A kernel may lack those of pressure."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in cores]
    ticks_per_second = len(rows) * os.sysconf("SC_CLK_TCK")
    seconds = {f"{name} time of the test's cores": sum(int(row[column]) for row in rows) / ticks_per_second
               for name, column in (("idle", 4), ("I/O wait", 5), ("steal", 8))}
    for path in Path("/proc/pressure").glob("*"):
        try:
            seconds[f"{path.name} pressure of the machine"] = int(path.read_text().split()[4][6:]) / 1e6
        except OSError:
            pass
    return seconds


class EvidenceCollector:
    """Covers the time from its construction."""

    def __init__(self) -> None:
        self._start_time = time.time()
        self._initial_seconds = read_delay_seconds()

    def describe_machine(self) -> str:
        elapsed_seconds = time.time() - self._start_time
        return "\n".join([
            f"{elapsed_seconds:.1f} s on the cores {sorted(os.sched_getaffinity(0))}",
            f"load average: {os.getloadavg()[0]:.1f}",
            *(f"{name}: {(seconds - self._initial_seconds[name]) / elapsed_seconds:.0%}"
              for name, seconds in read_delay_seconds().items())])

    def read_log_ends(self, directory: Path) -> dict[Path, str]:
        """Returns the last lines of the node logs below `directory` that have changed."""
        paths = [Path(parent, name) for parent, _, names in os.walk(directory) for name in names
                 if name.startswith("node") and name.endswith(".log")]
        changed = [path for path in paths if path.is_file() and path.stat().st_mtime >= self._start_time]
        log_ends = {}
        for path in sorted(changed)[:MAX_LOG_COUNT]:
            with path.open(errors="replace") as log:
                lines = deque(log, LOG_LINE_COUNT)
            log_ends[path] = "\n".join(line.rstrip()[:MAX_LINE_LENGTH] for line in lines)
        return log_ends
