"""Traces the system calls with which a command writes its outputs."""

import subprocess
from collections import Counter
from pathlib import Path

from .local_cluster import BINARY, TIMEOUT_SECONDS

FILE_CALLS = "openat,pwrite64,fsync,link,linkat,rename,unlink,flock,fchmod,newfstatat,readlink"


def read_as_att(dfamin, path):
    return dfamin.run("convert", path, "--att-dialect", "openfst", "-o", "-").stdout


def trace_command(arguments, *options):
    """Returns the exit code and the file calls of the main thread."""
    command = ["strace", "-o", "trace.log", "-y", "-e", f"trace={FILE_CALLS}", *options, BINARY, *arguments]
    exit_code = subprocess.run(command, capture_output=True, timeout=TIMEOUT_SECONDS).returncode
    return exit_code, Path("trace.log").read_text().splitlines()


def list_output_calls(lines):
    """Returns the name and the ordinal of each call that concerns the output directory."""
    counts: Counter[str] = Counter()
    calls = []
    for line in lines:
        name = line.split("(")[0]
        counts[name] += 1
        if "results" in line:
            calls.append((name, counts[name]))
    return calls
