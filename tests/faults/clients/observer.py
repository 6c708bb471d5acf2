"""A client that asks one node at a time, without failover, so that a node with a stale view is exposed."""

import random
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ..history import HistoryWriter, Status
from .client_config import copy_config, list_endpoints
from .recording_client import RecordingClient
from .workloads import LABEL_TABLE_OPTIONS, make_download_options

POLL_INTERVAL_SECONDS = 0.4
EARLY_DOWNLOAD_PROBABILITY = 0.15
UNAUTHORIZED_COMMAND_PROBABILITY = 0.1
WRONG_TOKEN = "0" * 64


@contextmanager
def connect_to_node(config_file: Path, endpoint: str, history: HistoryWriter,
                    **changed_keys: str) -> Iterator[RecordingClient]:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, config_file.name)
        copy_config(config_file, path, [endpoint], **changed_keys)
        yield RecordingClient(endpoint, path, history)


def run_unauthorized_command(config_file: Path, history: HistoryWriter, status: Status,
                             generator: random.Random) -> None:
    """Uses a wrong token, or the read-only token if that is in the directory of `config_file`."""
    attempts = [(command, WRONG_TOKEN) for command in ("status", "cancel", "delete")]
    if (token_file := config_file.with_name("read-only.token")).exists():
        attempts += [(command, token_file.read_text().strip()) for command in ("submit", "cancel", "delete")]
    command, token = generator.choice(attempts)
    endpoint = generator.choice(list_endpoints(config_file))
    with connect_to_node(config_file, endpoint, history, token=token) as client:
        prefix = "wrong_token" if token == WRONG_TOKEN else "read_only_token"
        # A `submit` that identifies no input would not reach the node.
        options = ["--expect-input-digest", status["input_digest"] or "0" * 16] if command == "submit" else []
        client.run_command(command, status["name"], *options, "--retry-timeout", 0,
                           recorded_command=f"{prefix}_{command}")


def observe_cluster(config_file: Path, history: HistoryWriter, seed: str, stop: threading.Event) -> None:
    generator = random.Random(seed)
    while not stop.wait(generator.uniform(0, 2 * POLL_INTERVAL_SECONDS)):
        with connect_to_node(config_file, generator.choice(list_endpoints(config_file)), history) as client:
            statuses = client.run_command("jobs", None, "--retry-timeout", 0).output or []
            for status in statuses:
                if status["state"] == "running" and generator.random() < EARLY_DOWNLOAD_PROBABILITY:
                    # A missing digest must not be the reason for the refusal.
                    options = (["--expect-input-digest", status["input_digest"]]
                               if status.get("refused_input") or status.get("unconfirmed_upload") else [])
                    options += LABEL_TABLE_OPTIONS if status.get("shard_count") else ()
                    client.run_command("download", status["name"], *make_download_options(), *options,
                                       "--retry-timeout", 0, "--threads", 1)
        if statuses and generator.random() < UNAUTHORIZED_COMMAND_PROBABILITY:
            run_unauthorized_command(config_file, history, generator.choice(statuses), generator)
