#!/usr/bin/python3
"""Times a job on a local cluster with one core per node, in turn without and with a slow or killed node.

Busy loops with the priority of a rank share the core of the slow node. Each job has a new cluster, and its
upload is not timed.
"""

import argparse
import os
import signal
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from measurement import (DEFAULT_BINARY, create_job, format_spread, measure_process, print_header, print_row,
                         require_equal, run_cluster, run_json)

FAULTY_NODE = 2
BUSY_LOOP_COUNTS = {"none": 0, "half": 1, "third": 2, "kill": 0}


@contextmanager
def run_busy_loop(core: int) -> Iterator[None]:
    command = ["taskset", "-c", str(core), "nice", "-5", "sh", "-c", "while :; do :; done"]
    with subprocess.Popen(command, start_new_session=True) as process:
        try:
            yield
        finally:
            process.kill()


def time_job(binary: Path, parts: list[Path], fault: str,
             start_seconds: float) -> tuple[float, dict[str, Any]]:
    """Returns the seconds and the final status of a job whose `fault` starts at `start_seconds`."""
    all_cores = sorted(os.sched_getaffinity(0))
    cores = [all_cores[node * len(all_cores) // len(parts)] for node in range(len(parts))]
    with (tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(len(parts)) as pool,
          run_cluster(binary, Path(directory, "cluster"), len(parts), "--threads", 1) as config,
          ExitStack() as busy_loops):
        process_ids = [int(Path(directory, f"cluster/node-{node}/node.pid").read_text())
                       for node in range(len(parts))]
        for core, process_id in zip(cores, process_ids):
            measure_process("taskset", "-apc", core, process_id)
        options = (*config, *create_job(binary, "job", *config))
        list(pool.map(lambda part: run_json(binary, "upload", "job", part, *options), parts))
        start_time = time.perf_counter()
        status = pool.submit(run_json, binary, "submit", "job", "--workers", len(parts), "--wait", *options)
        time.sleep(start_seconds)
        if fault == "kill":
            os.kill(process_ids[FAULTY_NODE], signal.SIGKILL)
        for _ in range(BUSY_LOOP_COUNTS[fault]):
            busy_loops.enter_context(run_busy_loop(cores[FAULTY_NODE]))
        final_status = status.result()
        seconds = time.perf_counter() - start_time
    return seconds, final_status


def time_jobs(options: argparse.Namespace, directory: Path) -> dict[tuple[str, float], list[float]]:
    """Returns the seconds of the jobs, by their fault and its start."""
    parts = [directory / f"part-{index}.dfa.zst" for index in range(options.nodes)]
    for index, part in enumerate(parts):
        generated = run_json(options.binary, "generate", options.family, "--states", options.states,
                             "--seed", options.seed, "--part", f"{index}/{options.nodes}", "-o", part)
    cases = [("none", 0.0), *((fault, start) for fault in options.faults for start in options.starts)]
    times: dict[tuple[str, float], list[float]] = defaultdict(list)
    for fault, start in cases * options.repeats:
        start_seconds = start and start * times[cases[0]][-1]
        seconds, status = time_job(options.binary, parts, fault, start_seconds)
        require_equal("minimal_state_count", status["minimal_state_count"], generated["minimal_state_count"])
        times[fault, start].append(seconds)
        recoveries = [(recovery["phase"], round(recovery["time"] - status["submitted_at"], 1))
                      for recovery in status["recoveries"]]
        phases = {phase: round(seconds, 1) for phase, seconds in status["phase_seconds"].items()}
        print(f"{fault} after {start_seconds:.1f} s: {seconds:.2f} s, digest {status['digest']}, numbering "
              f"{status['numbering_digest']}, recoveries {recoveries}, phases {phases}", flush=True)
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--family", default="product", help="of `dfamin generate`")
    parser.add_argument("--states", type=int, default=20_000_000, help="of the input")
    parser.add_argument("--seed", type=int, default=1, help="of the input")
    parser.add_argument("--nodes", type=int, default=16, help="at least 3, and at most the number of cores")
    parser.add_argument("--faults", nargs="+", choices=list(BUSY_LOOP_COUNTS)[1:], default=["third", "kill"],
                        help="the speed of the slow node, or kill")
    parser.add_argument("--starts", nargs="+", type=float, default=[0.1, 0.4, 0.8],
                        help="of each fault, as fractions of the time without one")
    parser.add_argument("--repeats", type=int, default=3, help="of each job")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY, help="to measure")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        times = time_jobs(options, Path(directory))
    print_header(["fault", "start", "seconds"])
    for (fault, start), seconds in times.items():
        print_row([fault, f"{start:.0%}", format_spread(seconds)])


if __name__ == "__main__":
    main()
