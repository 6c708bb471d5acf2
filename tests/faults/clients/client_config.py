"""Reads a client.toml, and derives others that have fewer nodes or another token."""

import json
import tomllib
from pathlib import Path


def list_endpoints(config_file: Path) -> list[str]:
    return tomllib.loads(config_file.read_text())["endpoints"]


def copy_config(source: Path, destination: Path, endpoints: list[str], **changed_keys: str) -> None:
    """Replaces `destination` atomically, because clients may be reading it."""
    config = dict(tomllib.loads(source.read_text()), endpoints=endpoints, **changed_keys)
    temporary_file = destination.with_suffix(".tmp")
    temporary_file.touch(mode=0o600)
    temporary_file.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in config.items()))
    temporary_file.replace(destination)
