"""The recorded data and the programs of earlier releases."""

import os
from pathlib import Path

from .local_cluster import PROJECT_DIRECTORY

RELEASE_DIRECTORY = PROJECT_DIRECTORY / "tests/integration/upgrade/releases"
RELEASES = sorted((path.name.removesuffix(".tar.xz") for path in RELEASE_DIRECTORY.iterdir()),
                  key=lambda release: list(map(int, release.split("."))))
MISSING_BINARY_MESSAGE = "the program of a release is missing; scripts/build-releases builds it"


def find_release_binary(release: str) -> Path | None:
    binary = PROJECT_DIRECTORY / f"build/releases/dfamin-{release}"
    return binary if binary.exists() else None


PREVIOUS_BINARY = os.environ.get("DFAMIN_PREVIOUS_BINARY") or find_release_binary(RELEASES[-1])
