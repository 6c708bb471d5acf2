#!/usr/bin/python3
"""Times the main job on a new local cluster, from the first uploaded byte to a verified, durable result.

The input is one edge-list part per node, each with its own uploader. The result is then downloaded, and
checked against the generator's known minimal size and the digest of `dfamin minimize`.
"""

import argparse
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from measurement import (DEFAULT_BINARY, FAMILIES, create_job, format_spread, measure_process, require_equal,
                         run_cluster, run_json)


@dataclass(frozen=True)
class Workload:
    parts: list[Path]
    minimal_state_count: int
    digest: str


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--family", choices=FAMILIES, default="ids", help="of the input")
    parser.add_argument("--states", type=int, default=10_000_000, help="of the input; each takes 772 bytes")
    parser.add_argument("--seed", type=int, default=1, help="of the input")
    parser.add_argument("--depth", type=int, default=1000, help="of the input, in a deep family")
    parser.add_argument("--reduction", type=float, default=1.03, help="of the input")
    parser.add_argument("--numbering", default="native", help="of the input")
    parser.add_argument("--jumps", choices=("auto", "off"), default="auto", help="of the jobs")
    parser.add_argument("--nodes", type=int, default=8, help="all of which compute")
    parser.add_argument("--repeats", type=int, default=3, help="jobs to run, one after another")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY, help="to measure")
    parser.add_argument("--directory", type=Path, help="for the temporary input and cluster")
    return parser.parse_args()


def generate_workload(options: argparse.Namespace, directory: Path) -> Workload:
    parts = [directory / f"part-{index}.edges" for index in range(options.nodes)]
    for index, part in enumerate(parts):
        generated = run_json(options.binary, "generate", options.family, "--states", options.states,
                             "--seed", options.seed, "--depth", options.depth,
                             "--reduction", options.reduction, "--numbering", options.numbering,
                             "--part", f"{index}/{len(parts)}", "-o", part)
    minimized = run_json(options.binary, "minimize", *parts, "-o", directory / "expected.dfa")
    (directory / "expected.dfa").unlink()
    return Workload(parts, generated["minimal_state_count"], minimized["digest"])


def time_job(binary: Path, directory: Path, workload: Workload, job: str, jump_mode: str) -> float:
    """Runs, checks and deletes one job, prints its details, and returns its time in seconds."""
    config = ("--config", directory / "cluster/client.toml")
    job_options = (*config, *create_job(binary, job, *config))
    start_time = time.perf_counter()
    with ThreadPoolExecutor(len(workload.parts)) as uploaders:
        list(uploaders.map(lambda part: run_json(binary, "upload", job, part, *job_options), workload.parts))
    upload_seconds = time.perf_counter() - start_time
    status = run_json(binary, "submit", job, "--workers", len(workload.parts), "--jumps", jump_mode,
                      "--wait", *job_options)
    seconds = time.perf_counter() - start_time

    result_path = directory / "result.dfa"
    download = measure_process(binary, "download", job, "-o", result_path, *config)
    result = run_json(binary, "info", result_path)
    require_equal("minimal_state_count", result["state_count"], workload.minimal_state_count)
    require_equal("the digest", result["digest"], workload.digest)
    result_path.unlink()
    measure_process(binary, "delete", job, *config)
    print(json.dumps({"seconds": round(seconds, 3), "upload_seconds": round(upload_seconds, 3),
                      "download_seconds": round(download.seconds, 3),
                      **{field: status[field] for field in ("round", "phase_seconds", "bytes_sent")}}),
          flush=True)
    return seconds


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory_name:
        directory = Path(directory_name)
        workload = generate_workload(options, directory)
        with run_cluster(options.binary, directory / "cluster", options.nodes):
            times = [time_job(options.binary, directory, workload, f"job-{index}", options.jumps)
                     for index in range(options.repeats)]
    print(f"{options.family}, {options.states} states, {options.nodes} nodes: {format_spread(times)} s")


if __name__ == "__main__":
    main()
