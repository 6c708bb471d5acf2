#!/usr/bin/python3
"""Times the main job on a new local cluster, from the first uploaded byte to a verified, durable result.

Each part of the input has its own uploader. The result must have the generator's known minimal size. It is
then downloaded, and must have the digest of `dfamin minimize`. The binaries alternate, each on a new
cluster.
"""

import argparse
import json
import os
import shlex
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from measurement import (DEFAULT_BINARY, FAMILIES, create_job, format_spread, measure_process, require_equal,
                         run_cluster, run_json)

JOB = "main"
PIPE_FORMAT = "pipe"


@dataclass(frozen=True)
class Workload:
    parts: list[Path]  # Empty if the generators write to pipes.
    digest: str | None
    minimal_state_count: int | None


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--family", choices=FAMILIES, default="ids", help="of the input")
    parser.add_argument("--states", type=int, default=10_000_000, help="of the input; each takes 772 bytes")
    parser.add_argument("--seed", type=int, default=1, help="of the input")
    parser.add_argument("--depth", type=int, default=1000, help="of the input, in a deep family")
    parser.add_argument("--reduction", type=float, default=1.03, help="of the input")
    parser.add_argument("--numbering", default="native", help="of the input")
    parser.add_argument("--format", choices=("edges", "dfa", "dfa.zst", "shard", PIPE_FORMAT),
                        default="edges", help="of the parts; with `pipe`, the time includes their generation")
    parser.add_argument("--shard-layout", choices=("source", "target"), default="target", help="of shards")
    parser.add_argument("--generator", type=shlex.split, metavar="COMMAND",
                        help="replaces `dfamin generate` and its options; it gets `--part I/N -o FILE`, and "
                             "prints JSON with minimal_state_count")
    parser.add_argument("--parts", type=int, help="of the input; by default one for each node")
    parser.add_argument("--jumps", choices=("auto", "off"), default="auto", help="of the jobs")
    parser.add_argument("--nodes", type=int, default=8, help="all of which compute")
    memory = parser.add_mutually_exclusive_group()
    memory.add_argument("--memory-mib", type=int, help="of each node; by default its share of the machine")
    memory.add_argument("--least-memory", action="store_true", help="the limit that `dfamin estimate` gives")
    parser.add_argument("--no-download", action="store_true", help="check only the size of the result")
    parser.add_argument("--repeats", type=int, default=3, help="jobs of each binary")
    parser.add_argument("--binary", type=Path, nargs="+", default=[DEFAULT_BINARY], help="to measure")
    parser.add_argument("--directory", type=Path, help="for the temporary input and cluster")
    options = parser.parse_args()
    options.parts = options.parts or options.nodes
    if options.format == PIPE_FORMAT and (options.least_memory or not options.no_download):
        parser.error("--format pipe requires --no-download, and excludes --least-memory")
    return options


def make_generate_command(options: argparse.Namespace, part_index: int, output: object) -> list[str]:
    command = options.generator or [
        DEFAULT_BINARY, "generate", options.family, "--states", options.states, "--seed", options.seed,
        "--depth", options.depth, "--reduction", options.reduction, "--numbering", options.numbering,
        "--json", *(["--shard-layout", options.shard_layout] if options.format == "shard" else [])]
    return [str(word) for word in (*command, "--part", f"{part_index}/{options.parts}", "-o", output)]


def generate_workload(options: argparse.Namespace, directory: Path) -> Workload:
    if options.format == PIPE_FORMAT:
        return Workload([], None, None)
    parts = [directory / f"part-{index}.{options.format}" for index in range(options.parts)]
    commands = [make_generate_command(options, index, part) for index, part in enumerate(parts)]
    with ThreadPoolExecutor(len(parts)) as generators:
        reports = list(generators.map(lambda command: measure_process(*command).parse_report(), commands))
    for part in parts:  # Otherwise the first upload shares the disk with the writeback of the parts.
        with part.open("rb") as file:
            os.fsync(file.fileno())
    digest = None
    if not options.no_download:
        digest = run_json(DEFAULT_BINARY, "minimize", *parts, "-o", directory / "expected.dfa")["digest"]
        (directory / "expected.dfa").unlink()
    return Workload(parts, digest, reports[0]["minimal_state_count"])


def estimate_least_memory_mib(workload: Workload, node_count: int) -> int:
    report = run_json(DEFAULT_BINARY, "estimate", *workload.parts, "--nodes", node_count,
                      "--memory-mib", 8192)
    return -(-report["memory_bytes_per_node"] >> 20)


def upload_part(options: argparse.Namespace, workload: Workload, part_index: int,
                upload_command: list[str]) -> int | None:
    """Returns the known minimal size of the automaton."""
    if workload.parts:
        measure_process(*upload_command, workload.parts[part_index])
        return workload.minimal_state_count
    # With `-o -`, the generator writes its report to standard error.
    pipeline = (f"{shlex.join(make_generate_command(options, part_index, '-'))} 2>&3 | "
                f"{shlex.join(upload_command)} - >/dev/null")
    report = measure_process("bash", "-o", "pipefail", "-c", f"exec 3>&1; {pipeline}").parse_report()
    return report["minimal_state_count"]


def read_peak_mib(cluster_directory: Path) -> int:
    """Returns the peak resident size of the largest node."""
    statuses = [Path(f"/proc/{int(path.read_text())}/status").read_text()
                for path in cluster_directory.glob("node-*/node.pid")]
    return max(int(status.split("VmHWM:")[1].split()[0]) for status in statuses) >> 10


def time_job(options: argparse.Namespace, binary: Path, directory: Path,
             workload: Workload) -> dict[str, Any]:
    """Runs and checks one job on the cluster in `directory`, and returns its figures."""
    config = ("--config", directory / "client.toml")
    job_options = (*config, *create_job(binary, JOB, *config))
    upload_command = [str(word) for word in (binary, "upload", *job_options, JOB)]
    start_time = time.perf_counter()
    with ThreadPoolExecutor(options.parts) as uploaders:
        minimal_state_counts = list(uploaders.map(
            lambda index: upload_part(options, workload, index, upload_command), range(options.parts)))
    upload_seconds = time.perf_counter() - start_time
    status = run_json(binary, "submit", JOB, "--workers", options.nodes, "--wait", *job_options,
                      *(["--jumps", "off"] if options.jumps == "off" else []))
    figures = {"binary": str(binary), "seconds": round(time.perf_counter() - start_time, 3),
               "upload_seconds": round(upload_seconds, 3), "peak_mib": read_peak_mib(directory),
               **{field: status.get(field)
                  for field in ("round", "digest", "recoveries", "phase_seconds", "bytes_sent")}}
    require_equal("minimal_state_count", status["minimal_state_count"], minimal_state_counts[0])
    if not options.no_download:
        result_path = directory / "result.dfa"
        download = measure_process(binary, "download", JOB, "-o", result_path, *config)
        figures["download_seconds"] = round(download.seconds, 3)
        require_equal("the digest", run_json(DEFAULT_BINARY, "info", result_path)["digest"], workload.digest)
    return figures


def main() -> None:
    options = parse_options()
    times: dict[Path, list[float]] = defaultdict(list)
    with tempfile.TemporaryDirectory(dir=options.directory) as root:
        workload = generate_workload(options, Path(root))
        memory_mib = (estimate_least_memory_mib(workload, options.nodes) if options.least_memory
                      else options.memory_mib)
        memory_option = ("--memory-mib", memory_mib) if memory_mib else ()
        for binary in options.binary * options.repeats:
            with (tempfile.TemporaryDirectory(dir=root) as run_directory,
                  run_cluster(binary, directory := Path(run_directory, "cluster"), options.nodes,
                              *memory_option)):
                figures = time_job(options, binary, directory, workload)
            print(json.dumps({**figures, "memory_limit_mib": memory_mib}), flush=True)
            times[binary].append(figures["seconds"])
    for binary, seconds in times.items():
        print(f"{binary}, {options.nodes} nodes: {format_spread(seconds)} s")


if __name__ == "__main__":
    main()
