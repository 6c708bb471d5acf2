"""Generated inputs with their expected results."""

import hashlib
import json
import re
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local_cluster import CommandRunner

from .oracle import minimize_table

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
RESULT_FILE = "result.dfa"
STATE_MAP_FILE = "result.map"


@dataclass(frozen=True)
class Workload:
    parts: list[Path]
    # `files` has the oracle's SHA-256 by file name, and `fields` the status fields of a run without faults.
    expected: dict[str, Any]


def compute_expected_result(input_path: Path) -> dict[str, Any]:
    report = CommandRunner().run_json("minimize", input_path, "-o", input_path.with_name(RESULT_FILE),
                                      "--threads", 1)
    contents = zip((RESULT_FILE, STATE_MAP_FILE), minimize_table(input_path.read_bytes()))
    return {"fields": {name: report[name] for name in RESULT_FIELDS},
            "files": {name: hashlib.sha256(content).hexdigest() for name, content in contents}}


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


def prepare_workloads(cache_directory: Path, arguments: Sequence[str] = DEFAULT_WORKLOADS) -> list[Workload]:
    return [prepare_workload(entry, cache_directory) for entry in arguments]
