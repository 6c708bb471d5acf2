"""A client that asks one node at a time, without failover, so that a node with a stale view is exposed."""

import json
import random
import tempfile
import threading
import tomllib
from pathlib import Path

from ..history import HistoryWriter
from .recording_client import RecordingClient
from .workloads import RESULT_FILE, STATE_MAP_FILE

POLL_INTERVAL_SECONDS = 0.4
EARLY_DOWNLOAD_PROBABILITY = 0.15


def observe_cluster(config_file: Path, history: HistoryWriter, seed: str, stop: threading.Event) -> None:
    generator = random.Random(seed)
    with tempfile.TemporaryDirectory() as directory:
        single_node_config = Path(directory) / "client.toml"
        while not stop.wait(generator.uniform(0, 2 * POLL_INTERVAL_SECONDS)):
            config = tomllib.loads(config_file.read_text())
            endpoint = generator.choice(config["endpoints"])
            config["endpoints"] = [endpoint]
            single_node_config.write_text("".join(f"{key} = {json.dumps(config[key])}\n" for key in config))
            client = RecordingClient(endpoint, single_node_config, history)
            for status in client.run_command("jobs", None, "--retry-timeout", 0).output or []:
                if status["state"] == "running" and generator.random() < EARLY_DOWNLOAD_PROBABILITY:
                    client.run_command("download", status["name"], "-o", RESULT_FILE, "--state-map",
                                       STATE_MAP_FILE, "--retry-timeout", 0, "--threads", 1)
