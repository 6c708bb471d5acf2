"""Generated inputs with their expected results."""

import fcntl
import hashlib
import json
import random
import re
import subprocess
from array import array
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from support.earlier_releases import PREVIOUS_BINARY
from support.local_cluster import BINARY, CommandRunner, run_program

from .oracle import HEADER, UNREACHABLE, WORD_SIZE, minimize_table, slice_result
from .shard_oracle import MAP_ENTRY, add_state_ids, format_label_table, list_labels, renumber_labels

# The oracle needs about a minute at these limits.
MAX_ORACLE_STATE_COUNT = 500_000
MAX_ORACLE_TRANSITION_COUNT = 8_000_000

# Arguments of `dfamin generate`. Together they spend time in every phase, with and without jumps.
DEFAULT_WORKLOADS = (
    "layered --states 60000 --symbols 4 --depth 3000",
    "ids --states 100000 --symbols 16 --reduction 2",
    "cycle --states 60000 --symbols 2",
    "random --states 80000 --symbols 8 --reduction 1.5",
    "counter --states 60000 --symbols 4 --depth 5000",
)
PART_SUFFIXES = (".dfa", ".edges", ".dfa.zst")
SHARD_SUFFIXES = (".shard", ".shard", ".shard.zst")
SHARD_OPTION = "--shard-layout"  # A workload with this option is uploaded as shard files.
FIRST_RULE_ID_OFFSET = 72  # In a shard file that has a match.
LABEL_TABLE_FILE = "labels.csv"
LABEL_TABLE_OPTIONS = ("--label-table", LABEL_TABLE_FILE)
RESULT_FIELDS = ("digest", "numbering_digest", "round")
# The whole result, and a part whose ends lie inside stored pieces. Each is an index and a count.
DOWNLOAD_PARTS = ((0, 1), (3, 7))


@dataclass(frozen=True)
class Workload:
    parts: list[Path]
    changed_parts: list[Path]  # The same input, except for one label or rule ID.
    # `downloads` has the oracle's SHA-256 by file name for each of DOWNLOAD_PARTS, and `fields` the status
    # fields of a run without faults.
    expected: dict[str, Any]
    download_options: tuple[str, ...] = ()


def get_download_files(part_index: int, part_count: int) -> tuple[str, str]:
    return f"result-{part_index}-of-{part_count}.dfa", f"result-{part_index}-of-{part_count}.map"


def make_download_options(part_index: int = 0, part_count: int = 1) -> list[object]:
    result_file, state_map_file = get_download_files(part_index, part_count)
    return ["-o", result_file, "--state-map", state_map_file, "--part", f"{part_index}/{part_count}"]


def minimize_independently(input_path: Path, state_count: int, symbol_count: int) -> tuple[bytes, bytes]:
    """Returns the result and the state map. A large input needs PREVIOUS_BINARY for an independent answer."""
    if state_count <= MAX_ORACLE_STATE_COUNT and state_count * symbol_count <= MAX_ORACLE_TRANSITION_COUNT:
        return minimize_table(input_path.read_bytes())
    result_path, state_map_path = input_path.with_name("result.dfa"), input_path.with_name("result.map")
    run_program(PREVIOUS_BINARY or BINARY, "minimize", input_path, "-o", result_path,
                "--state-map", state_map_path, "--threads", "4", stderr=subprocess.DEVNULL)
    return result_path.read_bytes(), state_map_path.read_bytes()


def hash_downloads(table: bytes, state_map: bytes, map_entry_size: int = WORD_SIZE) -> list[dict[str, str]]:
    return [{name: hashlib.sha256(content).hexdigest()
             for name, content in zip(get_download_files(*part),
                                      slice_result(table, state_map, *part, map_entry_size))}
            for part in DOWNLOAD_PARTS]


def hash_shard_downloads(input_table: bytes, table: bytes, state_map: bytes) -> list[dict[str, str]]:
    labels = list_labels(input_table)
    label_table_hash = hashlib.sha256(format_label_table(labels)).hexdigest()
    downloads = hash_downloads(renumber_labels(table, labels), add_state_ids(state_map, len(SHARD_SUFFIXES)),
                               MAP_ENTRY.size)
    return [{**files, LABEL_TABLE_FILE: label_table_hash} for files in downloads]


def compute_expected_result(input_path: Path, minimal_state_count: int,
                            shard_paths: Sequence[Path]) -> dict[str, Any]:
    """`minimal_state_count` is the generator's, which is known by construction. If there are `shard_paths`,
    the job takes those instead of `input_path`."""
    job_inputs = shard_paths or [input_path]
    report = CommandRunner().run_json("minimize", *job_inputs, "-o", input_path.with_name("result.dfa"),
                                      "--threads", 1)
    result = minimize_independently(input_path, report["state_count"], report["symbol_count"])
    unreachable_count = array("I", result[1]).count(UNREACHABLE)
    return {"fields": {**{name: report[name] for name in RESULT_FIELDS},
                       "minimal_state_count": minimal_state_count,
                       "version": CommandRunner().run("--version").stdout.split()[-1],
                       "input_digest": CommandRunner().run_json("info", *job_inputs)["digest"],
                       "reachable_state_count": report["state_count"] - unreachable_count},
            "downloads": (hash_shard_downloads(input_path.read_bytes(), *result) if shard_paths
                          else hash_downloads(*result))}


def prepare_workload(arguments: str, directory: Path) -> Workload:
    has_shards = SHARD_OPTION in arguments
    suffixes = SHARD_SUFFIXES if has_shards else PART_SUFFIXES
    parts = [directory / f"part-{index}{suffix}" for index, suffix in enumerate(suffixes)]
    changed_part = directory / f"changed-{parts[0].name}"
    expected_path = directory / "expected.json"
    if not expected_path.exists():
        runner = CommandRunner()
        for index, part in enumerate(parts):
            runner.run("generate", *arguments.split(), "--part", f"{index}/{len(parts)}", "-o", part)
        content = bytearray(parts[0].read_bytes())
        content[FIRST_RULE_ID_OFFSET if has_shards else HEADER.size] ^= 1
        changed_part.write_bytes(content)
        input_path = directory / "input.dfa"
        report = runner.run_json("generate", *arguments.split(), "-o", input_path)
        expected_path.write_text(json.dumps(
            compute_expected_result(input_path, report["minimal_state_count"], parts if has_shards else ())))
    return Workload(parts, [changed_part, *parts[1:]], json.loads(expected_path.read_text()),
                    LABEL_TABLE_OPTIONS if has_shards else ())


def prepare_workloads(cache_directory: Path, arguments: Sequence[str]) -> list[Workload]:
    """Concurrent callers may share `cache_directory`."""
    workloads = {}
    for entry in random.sample(arguments, len(arguments)):  # Concurrent callers prepare different ones.
        directory = cache_directory / re.sub(r"\W+", "-", entry)
        directory.mkdir(parents=True, exist_ok=True)
        with (directory / "lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            workloads[entry] = prepare_workload(entry, directory)
    return [workloads[entry] for entry in arguments]
