"""The recorded data and the programs of earlier releases."""

import os
import subprocess
from pathlib import Path

import pytest

from .local_cluster import PROJECT_DIRECTORY, TIMEOUT_SECONDS, LocalCluster

RELEASE_DIRECTORY = PROJECT_DIRECTORY / "tests/integration/upgrade/releases"
RELEASES = sorted((path.name.removesuffix(".tar.xz") for path in RELEASE_DIRECTORY.iterdir()),
                  key=lambda release: list(map(int, release.split("."))))
MISSING_BINARY_MESSAGE = "the program of a release is missing; scripts/build-releases builds it"


def find_release_binary(release: str) -> Path | None:
    binary = PROJECT_DIRECTORY / f"build/releases/dfamin-{release}"
    return binary if binary.exists() else None


def run_old_client(cluster: LocalCluster, *arguments: object, exit_code: int | None = 0,
                   release: str = "0.4.0") -> subprocess.CompletedProcess[str]:
    """Skips the test if the program of `release` is missing."""
    binary = find_release_binary(release) or pytest.skip(MISSING_BINARY_MESSAGE)
    process = subprocess.run([binary, *map(str, arguments)], env=cluster.environment, text=True,
                             capture_output=True, timeout=TIMEOUT_SECONDS)
    assert exit_code in (None, process.returncode), process.stderr
    return process


PREVIOUS_BINARY = os.environ.get("DFAMIN_PREVIOUS_BINARY") or find_release_binary(RELEASES[-1])
