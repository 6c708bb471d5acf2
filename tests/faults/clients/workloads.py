"""Generated inputs with their expected results."""

import hashlib
import json
import re
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local_cluster import CommandRunner

from .oracle import minimize_table, slice_result

# Arguments of `dfamin generate`. Together they spend time in every phase, with and without jumps.
DEFAULT_WORKLOADS = (
    "layered --states 60000 --symbols 4 --depth 3000",
    "ids --states 100000 --symbols 16 --reduction 2",
    "cycle --states 60000 --symbols 2",
    "random --states 80000 --symbols 8 --reduction 1.5",
    "counter --states 60000 --symbols 4 --depth 5000",
)
PART_SUFFIXES = (".dfa", ".edges", ".dfa.zst")
RESULT_FIELDS = ("digest", "numbering_digest", "minimal_state_count", "round")
# The whole result, and a part whose ends lie inside stored pieces. Each is an index and a count.
DOWNLOAD_PARTS = ((0, 1), (3, 7))


@dataclass(frozen=True)
class Workload:
    parts: list[Path]
    # `downloads` has the oracle's SHA-256 by file name for each of DOWNLOAD_PARTS, and `fields` the status
    # fields of a run without faults.
    expected: dict[str, Any]


def get_download_files(part_index: int, part_count: int) -> tuple[str, str]:
    return f"result-{part_index}-of-{part_count}.dfa", f"result-{part_index}-of-{part_count}.map"


def make_download_options(part_index: int = 0, part_count: int = 1) -> list[object]:
    result_file, state_map_file = get_download_files(part_index, part_count)
    return ["-o", result_file, "--state-map", state_map_file, "--part", f"{part_index}/{part_count}"]


def compute_expected_result(input_path: Path) -> dict[str, Any]:
    report = CommandRunner().run_json("minimize", input_path, "-o", input_path.with_name("result.dfa"),
                                      "--threads", 1)
    result = minimize_table(input_path.read_bytes())
    return {"fields": {name: report[name] for name in RESULT_FIELDS},
            "downloads": [{name: hashlib.sha256(content).hexdigest()
                           for name, content in zip(get_download_files(*part), slice_result(*result, *part))}
                          for part in DOWNLOAD_PARTS]}


def prepare_workload(arguments: str, cache_directory: Path) -> Workload:
    directory = cache_directory / re.sub(r"\W+", "-", arguments)
    parts = [directory / f"part-{index}{suffix}" for index, suffix in enumerate(PART_SUFFIXES)]
    expected_path = directory / "expected.json"
    if not expected_path.exists():
        directory.mkdir(parents=True, exist_ok=True)
        runner = CommandRunner()
        for index, part in enumerate(parts):
            runner.run("generate", *arguments.split(), "--part", f"{index}/{len(parts)}", "-o", part)
        runner.run("generate", *arguments.split(), "-o", directory / "input.dfa")
        expected_path.write_text(json.dumps(compute_expected_result(directory / "input.dfa")))
    return Workload(parts, json.loads(expected_path.read_text()))


def prepare_workloads(cache_directory: Path, arguments: Sequence[str]) -> list[Workload]:
    return [prepare_workload(entry, cache_directory) for entry in arguments]
