#!/usr/bin/python3
"""Measures the load on etcd of many uploads, and of many clients in `submit --wait`, on a local cluster.

The binaries take turns, each on a new cluster. Every transaction of a node is one entry of etcd's Raft log,
also if it only reads, so the entries count the transactions of all purposes together.
"""

import argparse
import http.client
import json
import ssl
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from measurement import (DEFAULT_BINARY, format_spread, measure_process, print_header, print_row,
                         require_equal, run_cluster, run_json)

STATES_PER_PART = 1000


@dataclass(frozen=True)
class Sample:
    seconds: float
    entry_count: int
    lost_lease_count: int


def read_raft_index(cluster_directory: Path) -> int:
    node = tomllib.loads((cluster_directory / "node-0/node.toml").read_text())
    authority = cluster_directory / "authority"
    context = ssl.create_default_context(cafile=authority / "ca.pem")
    context.load_cert_chain(authority / "operator.pem", authority / "operator.key")
    address = node["host"], node["etcd_client_port"]
    with closing(http.client.HTTPSConnection(*address, context=context)) as etcd:
        etcd.request("POST", "/v3/maintenance/status", "{}")
        return int(json.load(etcd.getresponse())["raftIndex"])


def count_down_events(cluster_directory: Path) -> int:
    return (cluster_directory / "node-0/node.log").read_text().count(" is down")


def run_together(cluster_directory: Path, commands: Sequence[Sequence[object]]) -> Sample:
    """Runs all `commands` at once. They must succeed."""
    raft_index, down_count = read_raft_index(cluster_directory), count_down_events(cluster_directory)
    start_time = time.perf_counter()
    with tempfile.TemporaryFile("w+") as errors:
        processes = [subprocess.Popen([str(argument) for argument in command], stdout=subprocess.DEVNULL,
                                      stderr=errors) for command in commands]
        exit_codes = {process.wait() for process in processes}
        errors.seek(0)
        require_equal(f"{errors.read()[-1000:]}\nthe set of exit codes", exit_codes, {0})
    return Sample(time.perf_counter() - start_time, read_raft_index(cluster_directory) - raft_index,
                  count_down_events(cluster_directory) - down_count)


def measure_binary(binary: Path, options: argparse.Namespace, parts: Sequence[Path],
                   small_input: Path) -> dict[str, Sample]:
    samples = {}
    with (tempfile.TemporaryDirectory(dir=options.directory) as root,
          run_cluster(binary, directory := Path(root) / "cluster", options.nodes, "--threads", 1,
                      "--memory-mib", 1024) as config):
        def make_submission(name: str) -> list[object]:
            return [binary, "submit", name, small_input, "--threads", 1, "--wait", *config]

        if parts:
            samples[f"{len(parts)} uploads"] = run_together(
                directory, [[binary, "upload", "parts", part, "--threads", 1, *config] for part in parts])
            require_equal("finished_state_count",
                          run_json(binary, "status", "parts", *config)["finished_state_count"],
                          len(parts) * STATES_PER_PART)
        if options.clients > 0:
            samples[f"{options.clients} waiting clients"] = run_together(
                directory, [make_submission(f"first-{index}") for index in range(options.clients)])
        if options.clients > 0 and options.retained > options.clients:
            with ThreadPoolExecutor(2) as pool:
                list(pool.map(lambda index: measure_process(*make_submission(f"retained-{index}")),
                              range(options.retained - options.clients)))
            samples[f"{options.clients} waiting clients, {options.retained} retained jobs"] = run_together(
                directory, [make_submission(f"second-{index}") for index in range(options.clients)])
    return samples


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, nargs="*", default=[DEFAULT_BINARY])
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--uploads", type=int, default=400, help="of one part each, to one job")
    parser.add_argument("--clients", type=int, default=150, help="that each submit a small job and wait")
    parser.add_argument("--retained", type=int, default=1000, help="complete jobs beside a second batch")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="for temporary files")
    options = parser.parse_args()
    samples: dict[tuple[str, Path], list[Sample]] = {}
    with tempfile.TemporaryDirectory(dir=options.directory) as root:
        generate = (options.binaries[0], "generate", "random", "--states")
        parts = [Path(root) / f"part-{index}.dfa" for index in range(options.uploads)]
        for index, part in enumerate(parts):
            measure_process(*generate, len(parts) * STATES_PER_PART, "--part", f"{index}/{len(parts)}",
                            "-o", part)
        measure_process(*generate, STATES_PER_PART, "-o", small_input := Path(root) / "small.dfa")
        for binary in options.binaries * options.repeats:
            for workload, sample in measure_binary(binary, options, parts, small_input).items():
                samples.setdefault((workload, binary), []).append(sample)
    print_header(["workload", "binary", "seconds", "Raft entries", "lost leases"])
    for (workload, binary), runs in sorted(samples.items()):
        print_row([workload, str(binary), format_spread([run.seconds for run in runs]),
                   ", ".join(str(run.entry_count) for run in runs),
                   str(sum(run.lost_lease_count for run in runs))])


if __name__ == "__main__":
    main()
