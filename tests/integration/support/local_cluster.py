"""Runs the dfamin binary, and local clusters of it."""

import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import time
import tomllib
from contextlib import closing, contextmanager
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import urlsplit

PROJECT_DIRECTORY = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ.get("DFAMIN_BINARY", PROJECT_DIRECTORY / "build/release/dfamin")).resolve()
TIMEOUT_SECONDS = 300
NODE_THREAD_COUNT = 2  # On any machine, so that every node has several ranks.


def wait_until(get_value):
    """Returns the first true result of `get_value`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"the condition is still false after {TIMEOUT_SECONDS} s"
        time.sleep(0.05)
    return value


def run_program(*arguments, **options):
    """Returns the standard output of a program that must succeed. `options` are those of subprocess.run."""
    return subprocess.check_output(arguments, text=True, timeout=TIMEOUT_SECONDS, **options)


def read_process_bytes(process_id, field):
    return int(re.findall(rf"{field}:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())[0]) << 10


class CommandRunner:
    def __init__(self):
        self.environment = {name: value for name, value in os.environ.items() if name != "DFAMIN_CONFIG"}

    def run(self, *arguments, exit_code=0):
        """Returns the finished process, whose exit code must be `exit_code` unless that is None."""
        process = subprocess.run([BINARY, *map(str, arguments)], env=self.environment, capture_output=True,
                                 text=True, timeout=TIMEOUT_SECONDS)
        assert exit_code in (None, process.returncode), f"exit code {process.returncode}: {process.stderr}"
        return process

    def run_json(self, *arguments, exit_code=0):
        return json.loads(self.run(*arguments, "--json", exit_code=exit_code).stdout)

    def make_digest_option(self, *inputs):
        return ["--expect-input-digest", self.run_json("info", *inputs)["digest"]]

    @contextmanager
    def start_process(self, *arguments, **options):
        """Yields a running command, and kills it afterwards. `options` are those of subprocess.Popen."""
        command = [str(BINARY), *map(str, arguments)]
        with subprocess.Popen(command, env=self.environment, text=True, **options) as process:
            try:
                yield process
            finally:
                process.kill()


class LocalCluster(CommandRunner):
    """A cluster of `dfamin cluster up`. Commands run with its client configuration."""

    def __init__(self, directory, node_count):
        super().__init__()
        self.directory = directory
        self.node_count = node_count
        self.config_file = directory / "client.toml"
        self.environment["DFAMIN_CONFIG"] = str(self.config_file)

    def start_nodes(self, *options):
        if "--threads" not in options and not (self.directory / "node-0").exists():
            options = (*options, "--threads", NODE_THREAD_COUNT)
        self.run("cluster", "up", "--nodes", self.node_count, "--directory", self.directory, *options)

    def stop_nodes(self):
        self.run("cluster", "down", "--directory", self.directory)

    def delete_data(self):
        """Frees the disk, and keeps the logs. Requires that the nodes are stopped."""
        for data_directory in self.directory.glob("node-*/data"):
            shutil.rmtree(data_directory)

    def get_process_id(self, node_id):
        return int((self.directory / f"node-{node_id}/node.pid").read_text())

    def signal_node(self, node_id, signal_number):
        os.kill(self.get_process_id(node_id), signal_number)

    @contextmanager
    def pause_node(self, node_id):
        self.signal_node(node_id, signal.SIGSTOP)
        try:
            yield
        finally:
            self.signal_node(node_id, signal.SIGCONT)

    def load_config(self):
        return tomllib.loads(self.config_file.read_text())

    def write_client_config(self, path, address):
        """Writes a configuration whose only endpoint is `address`."""
        config = {**self.load_config(), "endpoints": ["https://{}:{}".format(*address)]}
        path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in config.items()))

    def get_address(self, node_id=0):
        endpoint = urlsplit(self.load_config()["endpoints"][node_id])
        return endpoint.hostname, endpoint.port

    def open_connection(self, node_id=0):
        context = ssl.create_default_context(cadata=self.load_config()["ca_certificate"])
        host, port = self.get_address(node_id)
        return http.client.HTTPSConnection(host, port, context=context, timeout=TIMEOUT_SECONDS)

    def read_metrics(self, node_id=0):
        """Returns the samples of the node by name, labels included."""
        lines = self.send_request("GET", "/metrics", node_id=node_id).body.decode().splitlines()
        return {name: float(value) for name, value in (line.split() for line in lines if line[0] != "#")}

    def send_request(self, method, target, body=None, headers=(), node_id=0):
        """Returns `status`, `headers` and `body`. A header with the value None is left out."""
        headers = {"Authorization": f"Bearer {self.load_config()['token']}", **dict(headers)}
        with closing(self.open_connection(node_id)) as connection:
            connection.request(method, target, body,
                               {name: value for name, value in headers.items() if value is not None})
            response = connection.getresponse()
            return SimpleNamespace(status=response.status, headers=response.headers, body=response.read())
