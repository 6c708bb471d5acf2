#!/usr/bin/python3
"""Times a job on a local cluster with one core per node, alternately with and without a node at half speed.

A busy loop with the priority of a rank shares the core of the slow node. The upload is not timed.
"""

import argparse
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from pathlib import Path

from measurement import DEFAULT_BINARY, create_job, format_spread, measure_process, require_equal, run_json

SLOW_NODE = 2


@contextmanager
def run_busy_loop(core: int) -> Iterator[None]:
    command = ["taskset", "-c", str(core), "nice", "-5", "sh", "-c", "while :; do :; done"]
    with subprocess.Popen(command) as process:
        try:
            yield
        finally:
            process.kill()


def time_jobs(options: argparse.Namespace, directory: Path) -> dict[bool, list[float]]:
    """Returns the seconds of the jobs with and without a slow node."""
    cores = sorted(os.sched_getaffinity(0))
    for node in range(options.nodes):
        process_id = (directory / f"cluster/node-{node}/node.pid").read_text().strip()
        measure_process("taskset", "-apc", cores[node * len(cores) // options.nodes], process_id)
    parts = [directory / f"part-{index}.dfa" for index in range(options.nodes)]
    config = ("--config", directory / "cluster/client.toml")
    times: dict[bool, list[float]] = {False: [], True: []}
    with ThreadPoolExecutor(options.nodes) as pool:
        generated = list(pool.map(
            lambda index: run_json(options.binary, "generate", "ids", "--states", options.states,
                                   "--part", f"{index}/{options.nodes}", "-o", parts[index]),
            range(options.nodes)))
        for index, is_slow in enumerate([False, True] * options.repeats):
            job = f"job-{index}"
            job_options = (*config, *create_job(options.binary, job, *config))
            list(pool.map(lambda part: run_json(options.binary, "upload", job, part, *job_options), parts))
            with run_busy_loop(cores[SLOW_NODE * len(cores) // options.nodes]) if is_slow else nullcontext():
                start_time = time.perf_counter()
                status = run_json(options.binary, "submit", job, "--workers", options.nodes, "--wait",
                                  *job_options)
                times[is_slow].append(time.perf_counter() - start_time)
            require_equal("minimal_state_count", status["minimal_state_count"],
                          generated[0]["minimal_state_count"])
            print(f"slow node: {is_slow}, {times[is_slow][-1]:.2f} s, digest {status['digest']}, "
                  f"numbering {status['numbering_digest']}, phases {status['phase_seconds']}", flush=True)
            measure_process(options.binary, "delete", job, *config)
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--states", type=int, default=20_000_000, help="of the input; each takes 260 bytes")
    parser.add_argument("--nodes", type=int, default=16, help="at most the number of cores")
    parser.add_argument("--repeats", type=int, default=3, help="pairs of jobs")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY, help="to measure")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = ("--directory", Path(directory) / "cluster")
        try:
            measure_process(options.binary, "cluster", "up", "--nodes", options.nodes, "--threads", 1,
                            *cluster)
            times = time_jobs(options, Path(directory))
        finally:
            measure_process(options.binary, "cluster", "down", *cluster)
    print(f"equal nodes: {format_spread(times[False])} s; one slow node: {format_spread(times[True])} s")


if __name__ == "__main__":
    main()
