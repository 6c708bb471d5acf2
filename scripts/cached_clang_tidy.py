"""Runs clang-tidy on each source that has not yet passed with its present inputs.

Usage, in the root of the checkout: cached_clang_tidy.py BUILD_DIRECTORY CACHE_DIRECTORY SOURCE...
"""

import hashlib
import json
import os
import shlex
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path


@cache
def hash_file(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def describe_inputs(entry: dict[str, str]) -> list[str]:
    """Returns the arguments of an entry of compile_commands.json, and each file that it reads with its hash.
    Unlike the output of the preprocessor, these include the comments and macros that some checks read."""
    arguments = shlex.split(entry["command"])
    output_index = arguments.index("-o")
    del arguments[output_index:output_index + 2]
    rule = subprocess.check_output([*arguments, "-M"], cwd=entry["directory"], text=True)
    paths = [Path(entry["directory"], name) for name in shlex.split(rule.replace("\\\n", ""))[1:]]
    return [*arguments, *(f"{path} {hash_file(path)}" for path in paths)]


class CachedClangTidy:
    def __init__(self, build_directory: Path, cache_directory: Path) -> None:
        self._build_directory = build_directory
        self._cache_directory = cache_directory
        self._version = subprocess.check_output(["clang-tidy", "--version"], text=True)
        self._entries = defaultdict(list)
        for entry in json.loads((build_directory / "compile_commands.json").read_text()):
            self._entries[Path(entry["file"]).resolve()].append(entry)
        cache_directory.mkdir(parents=True, exist_ok=True)

    def check_source(self, source: Path) -> bool:
        marker = self._find_marker(source.resolve())
        if marker and marker.exists():
            return True
        process = subprocess.run(["clang-tidy", "-p", self._build_directory, "--quiet", source],
                                 stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if process.returncode != 0:
            print(process.stdout, flush=True)
        elif marker:
            marker.touch()
        return process.returncode == 0

    def _find_marker(self, source: Path) -> Path | None:
        """Returns the file that records a pass, or None if the inputs of `source` are unknown."""
        try:
            inputs = [line for entry in self._entries.get(source, []) for line in describe_inputs(entry)]
        except subprocess.CalledProcessError:
            return None
        config_files = [directory / ".clang-tidy" for directory in source.parents]
        key = "\n".join([self._version, *map(hash_file, filter(Path.exists, config_files)), *inputs])
        name = hashlib.sha256(key.replace(f"{Path.cwd()}", "").encode()).hexdigest()
        return self._cache_directory / name if inputs else None


if __name__ == "__main__":
    build_directory, cache_directory, *sources = map(Path, sys.argv[1:])
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        results = list(executor.map(CachedClangTidy(build_directory, cache_directory).check_source, sources))
    sys.exit(not all(results))
