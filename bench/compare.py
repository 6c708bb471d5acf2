#!/usr/bin/python3
"""Compares a candidate build with the fastest of some baselines on a corpus, worst ratio of times first.

A build is a binary, optionally followed by options of both `minimize` and `submit`. After a warm-up, the
builds run in rotating order, in `minimize` and on a local cluster. All digests of an input must be equal.
Each cell is "candidate / baseline". Tune with `--split tune`, and confirm once with `--split confirm`.

    bench/compare.py --baselines old/dfamin 'old/dfamin --jumps off' --files rules/*.dfa.zst
"""

import argparse
import re
import shlex
import statistics
import sys
import tempfile
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from corpus import add_corpus_options, provide_inputs
from measurement import (DEFAULT_BINARY, format_spread, measure_process, print_header, print_row,
                         require_equal, run_cluster)

Build = list[str]


@dataclass(frozen=True)
class Run:
    seconds: float
    digest: str
    counts: dict[str, float | None]  # By column. None if the build does not report it.


@dataclass(frozen=True)
class Comparison:
    name: str
    candidate_runs: list[Run]
    baseline: Build
    baseline_runs: list[Run]

    def get_ratio(self) -> float:
        return get_median_seconds(self.candidate_runs) / get_median_seconds(self.baseline_runs)

    def format_cells(self) -> list[str]:
        both_runs = (self.candidate_runs, self.baseline_runs)
        return [self.name, f"{self.get_ratio():.2f}",
                " / ".join(format_spread([run.seconds for run in runs]) for runs in both_runs),
                *(" / ".join(format_count(runs, column) for runs in both_runs)
                  for column in self.candidate_runs[0].counts),
                shlex.join([Path(self.baseline[0]).name, *self.baseline[1:]])]


def get_median_seconds(runs: Sequence[Run]) -> float:
    return statistics.median(run.seconds for run in runs)


def format_count(runs: Sequence[Run], column: str) -> str:
    values = [value for run in runs if (value := run.counts[column]) is not None]
    return f"{statistics.median(values):.0f}" if values else "-"


def run_in_process(thread_count: int, build: Build, path: Path, directory: Path) -> Run:
    output_path = directory / "output.dfa"
    measurement = measure_process(build[0], "minimize", path, "-o", output_path, "--threads", thread_count,
                                  "--json", *build[1:])
    output_path.unlink()
    report = measurement.parse_report()
    return Run(measurement.seconds, report["digest"],
               {"rounds": report["round"],
                "peak bytes a state": measurement.peak_bytes / report["state_count"]})


def create_traced_cluster(binary: str, cluster: Path, node_count: int) -> None:
    with run_cluster(binary, cluster, node_count, "--threads", 2):
        pass
    if "0.1.0" in measure_process(binary, "--version").output:
        return  # That release has no traces.
    for config_file in cluster.glob("node-*/node.toml"):
        config_file.write_text(f'trace_directory = "traces"\n{config_file.read_text()}')


def read_peak_bytes(pid_file: Path) -> int:
    status = Path(f"/proc/{pid_file.read_text().strip()}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+) kB", status)[0]) * 1024


def run_on_cluster(node_count: int, build: Build, path: Path, directory: Path) -> Run:
    """Times the upload and the job on new processes, so that their peak memory is this job's."""
    binary, cluster = build[0], directory / "cluster"
    if not cluster.exists():
        create_traced_cluster(binary, cluster, node_count)
    with run_cluster(binary, cluster, node_count) as config:
        measurement = measure_process(binary, "submit", "job", path, "--workers", node_count, "--wait",
                                      "--json", *config, *build[1:])
        peak_bytes = sum(map(read_peak_bytes, cluster.glob("node-*/node.pid")))
        measure_process(binary, "delete", "job", *config)
    traces = list(cluster.glob("node-*/traces/*.trace.csv"))
    operation_count = max((trace.read_text().count("\n") - 1 for trace in traces), default=None)
    for trace in traces:
        trace.unlink()
    status = measurement.parse_report()
    return Run(measurement.seconds, status["digest"],
               {"rounds": status["round"], "operations": operation_count,
                "bytes sent a state": status["bytes_sent"]["mean"] * node_count / status["state_count"],
                "peak bytes a state": peak_bytes / status["state_count"]})


def compare_builds(options: argparse.Namespace, run_build: Callable[[Build, Path, Path], Run], name: str,
                   path: Path, directory: Path) -> Comparison:
    builds: list[Build] = [options.candidate, *options.baselines]
    runs: list[list[Run]] = [[] for _ in builds]

    def run_build_at(index: int) -> Run:
        build_directory = directory / f"build-{index}"
        build_directory.mkdir(exist_ok=True)
        return run_build(builds[index], path, build_directory)

    expected_digest = run_build_at(0).digest  # A warm-up: the first run on an input is slower.
    for repeat in range(options.repeats):
        for offset in range(len(builds)):
            index = (repeat + offset) % len(builds)
            runs[index].append(run_build_at(index))
            require_equal(f"the digest of {shlex.join(builds[index])} on {name}", runs[index][-1].digest,
                          expected_digest)
    fastest = min(range(1, len(builds)), key=lambda index: get_median_seconds(runs[index]))
    return Comparison(name, runs[0], builds[fastest], runs[fastest])


def print_table(title: str, comparisons: list[Comparison]) -> None:
    ratios = [comparison.get_ratio() for comparison in comparisons]
    print(f"\n{title}: worst ratio {max(ratios):.2f}, "
          f"geometric mean {statistics.geometric_mean(ratios):.2f}, {len(ratios)} inputs\n")
    print_header(["input", "ratio", "seconds", *comparisons[0].candidate_runs[0].counts, "fastest baseline"])
    for comparison in sorted(comparisons, key=Comparison.get_ratio, reverse=True):
        print_row(comparison.format_cells())


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--baselines", nargs="+", required=True, type=shlex.split, metavar="BUILD")
    parser.add_argument("--candidate", type=shlex.split, default=[str(DEFAULT_BINARY)], metavar="BUILD")
    parser.add_argument("--threads", nargs="*", type=int, default=[1], help="of `minimize`; default: 1")
    parser.add_argument("--nodes", nargs="*", type=int, default=[8],
                        help="of the local clusters, with 2 threads each; default: 8")
    parser.add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--directory", type=Path, help="for temporary inputs, outputs and clusters")
    add_corpus_options(parser)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    modes = {f"minimize --threads {count}": partial(run_in_process, count) for count in options.threads}
    modes |= {f"{count} local nodes": partial(run_on_cluster, count) for count in options.nodes}
    tables: dict[str, list[Comparison]] = {}
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        for name, path in provide_inputs(options, Path(directory)):
            for title, run_build in modes.items():
                comparison = compare_builds(options, run_build, name, path, Path(directory))
                tables.setdefault(title, []).append(comparison)
                print(title, *comparison.format_cells(), sep=" | ", file=sys.stderr)
    for title, comparisons in tables.items():
        print_table(title, comparisons)


if __name__ == "__main__":
    main()
