"""A client that asks one node at a time, without failover, so that a node with a stale view is exposed."""

import random
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ..history import HistoryWriter
from .client_config import copy_config, list_endpoints
from .recording_client import RecordingClient
from .workloads import make_download_options

POLL_INTERVAL_SECONDS = 0.4
EARLY_DOWNLOAD_PROBABILITY = 0.15


@contextmanager
def connect_to_node(config_file: Path, endpoint: str, history: HistoryWriter) -> Iterator[RecordingClient]:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, config_file.name)
        copy_config(config_file, path, [endpoint])
        yield RecordingClient(endpoint, path, history)


def observe_cluster(config_file: Path, history: HistoryWriter, seed: str, stop: threading.Event) -> None:
    generator = random.Random(seed)
    while not stop.wait(generator.uniform(0, 2 * POLL_INTERVAL_SECONDS)):
        with connect_to_node(config_file, generator.choice(list_endpoints(config_file)), history) as client:
            for status in client.run_command("jobs", None, "--retry-timeout", 0).output or []:
                if status["state"] == "running" and generator.random() < EARLY_DOWNLOAD_PROBABILITY:
                    # A missing digest must not be the reason for the refusal.
                    options = (["--expect-input-digest", status["input_digest"]]
                               if status.get("refused_input") else [])
                    client.run_command("download", status["name"], *make_download_options(), *options,
                                       "--retry-timeout", 0, "--threads", 1)
