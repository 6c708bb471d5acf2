#!/usr/bin/python3
"""Measures concurrent jobs and the replacement of nodes, on local clusters of one thread a node.

beside   a large job alone, and then while small jobs of skewed sizes arrive at random times
rate     the small jobs alone, from concurrent clients
replace  a large job alone, and then while one node after another is stopped and started again

The binaries take turns, each on a new cluster. The upload of the large job is not timed.
"""

import argparse
import itertools
import os
import random
import signal
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from measurement import (DEFAULT_BINARY, create_job, format_spread, measure_process, print_header, print_row,
                         require_equal, run_cluster, run_json)

MIN_STATE_COUNT = 1000
Status = dict[str, Any]
Figures = dict[str, float]


@dataclass(frozen=True)
class Input:
    path: Path
    minimal_state_count: int


@dataclass(frozen=True)
class Cluster:
    binary: Path
    directory: Path
    config: tuple[str, Path]

    def run_job(self, name: str, job_input: Input, *options: object) -> Status:
        status = run_json(self.binary, "submit", name, *options, "--wait", *self.config)
        require_equal("minimal_state_count", status["minimal_state_count"], job_input.minimal_state_count)
        return status

    def run_small_job(self, index: int, job_input: Input) -> Status:
        return self.run_job(f"small-{index}", job_input, job_input.path, "--threads", 1)

    def time_large_job(self, job_input: Input, run_beside: Callable[[Future[Status]], None]) -> float:
        identity = create_job(self.binary, "large", *self.config)
        run_json(self.binary, "upload", "large", job_input.path, *identity, *self.config)
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(self.run_job, "large", job_input, *identity)
            run_beside(future)
        status = future.result()
        print(f"large job: {status['worker_count']} workers, phases",
              {phase: round(seconds, 1) for phase, seconds in status["phase_seconds"].items()},
              [recovery["cause"] for recovery in status["recoveries"]], flush=True)
        measure_process(self.binary, "delete", "large", *self.config)
        return float(status["finished_at"] - status["submitted_at"])

    def restart_node(self, node_id: int, signal_number: int, node_count: int) -> float:
        """Returns the seconds until the old process had ended."""
        process_id = int((self.directory / f"node-{node_id}/node.pid").read_text())
        start_time = time.monotonic()
        os.kill(process_id, signal_number)
        while is_running(process_id):
            time.sleep(0.02)
        seconds = time.monotonic() - start_time
        measure_process(self.binary, "cluster", "up", "--nodes", node_count, "--directory", self.directory)
        return seconds


def is_running(process_id: int) -> bool:
    try:
        return "State:\tZ" not in Path(f"/proc/{process_id}/status").read_text()
    except OSError:
        return False


def generate_input(directory: str, family: str, state_count: int, seed: int) -> Input:
    path = Path(directory, f"{family}-{state_count}.dfa.zst")
    report = run_json(DEFAULT_BINARY, "generate", family, "--states", state_count, "--seed", seed, "-o", path)
    return Input(path, report["minimal_state_count"])


def draw_small_inputs(options: argparse.Namespace, directory: str) -> list[Input]:
    """Each size has twice the states and half the jobs of the previous one."""
    inputs = [generate_input(directory, "ids", MIN_STATE_COUNT << size, options.seed)
              for size in range(options.sizes)]
    return random.Random(options.seed).choices(inputs, [0.5**size for size in range(options.sizes)],
                                               k=options.jobs)


@contextmanager
def start_cluster(binary: Path, options: argparse.Namespace) -> Iterator[Cluster]:
    with (tempfile.TemporaryDirectory(dir=options.directory) as root,
          run_cluster(binary, directory := Path(root, "cluster"), options.nodes, "--threads", 1,
                      "--memory-mib", options.memory_mib) as config):
        yield Cluster(binary, directory, config)


def measure_beside(cluster: Cluster, options: argparse.Namespace, large: Input,
                   inputs: Sequence[Input]) -> Figures:
    alone_seconds = cluster.time_large_job(large, lambda _: None)
    generator = random.Random(options.seed)
    futures: list[Future[Status]] = []

    def submit_small_jobs(_: Future[Status]) -> None:
        start_time = time.monotonic()
        delays = sorted(generator.uniform(0.05, 0.95) * alone_seconds for _ in inputs)
        with ThreadPoolExecutor(len(inputs)) as pool:
            for index, (delay, job_input) in enumerate(zip(delays, inputs)):
                time.sleep(max(0, start_time + delay - time.monotonic()))
                futures.append(pool.submit(cluster.run_small_job, index, job_input))

    seconds = cluster.time_large_job(large, submit_small_jobs)
    waits = sorted(future.result()["phase_seconds"]["queue"] for future in futures)
    return {"large job alone, s": alone_seconds, "beside small jobs, ratio": seconds / alone_seconds,
            "median wait, s": waits[len(waits) // 2], "99th percentile, s": waits[len(waits) * 99 // 100],
            "longest wait, s": waits[-1]}


def measure_rate(cluster: Cluster, options: argparse.Namespace, inputs: Sequence[Input]) -> Figures:
    start_time = time.monotonic()
    with ThreadPoolExecutor(options.clients) as pool:
        list(pool.map(cluster.run_small_job, itertools.count(), inputs))
    return {"small jobs a second": len(inputs) / (time.monotonic() - start_time)}


def measure_replacement(cluster: Cluster, options: argparse.Namespace, large: Input) -> Figures:
    stop_seconds = [0.0]

    def replace_nodes(future: Future[Status]) -> None:
        start_time = time.monotonic()
        for index in itertools.count():
            if wait([future], max(0, start_time + (index + 1) * options.interval - time.monotonic())).done:
                return
            stop_seconds.append(cluster.restart_node((options.seed + index) % options.nodes,
                                                     signal.Signals[f"SIG{options.signal}"], options.nodes))

    alone_seconds = cluster.time_large_job(large, lambda _: None)
    seconds = cluster.time_large_job(large, replace_nodes)
    return {"large job alone, s": alone_seconds, "with replacements, ratio": seconds / alone_seconds,
            "replacements": len(stop_seconds) - 1, "longest stop of a node, s": max(stop_seconds)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", choices=("beside", "rate", "replace"))
    parser.add_argument("binaries", type=Path, nargs="*", default=[DEFAULT_BINARY])
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--memory-mib", type=int, default=2048, help="of each node")
    parser.add_argument("--states", type=int, default=100_000_000, help="of the large job")
    parser.add_argument("--jobs", type=int, default=200, help="small ones")
    parser.add_argument("--sizes", type=int, default=9, help="of the small jobs, from 1,000 states on")
    parser.add_argument("--clients", type=int, default=32, help="for `rate`")
    parser.add_argument("--interval", type=float, default=10, help="between two replacements, in seconds")
    parser.add_argument("--signal", choices=("TERM", "KILL"), default="TERM", help="for `replace`")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="for temporary files")
    options = parser.parse_args()
    samples: dict[tuple[str, Path], list[float]] = defaultdict(list)
    with tempfile.TemporaryDirectory(dir=options.directory) as root:
        inputs = [] if options.workload == "replace" else draw_small_inputs(options, root)
        large = (inputs[0] if options.workload == "rate"
                 else generate_input(root, "product", options.states, options.seed))
        for binary in options.binaries * options.repeats:
            with start_cluster(binary, options) as cluster:
                figures = (measure_beside(cluster, options, large, inputs) if options.workload == "beside"
                           else measure_rate(cluster, options, inputs) if options.workload == "rate"
                           else measure_replacement(cluster, options, large))
            print(binary, figures, flush=True)
            for name, value in figures.items():
                samples[name, binary].append(value)
    print_header(["figure", "binary", "value"])
    for (name, binary), values in samples.items():
        print_row([name, str(binary), format_spread(values)])


if __name__ == "__main__":
    main()
