"""A cluster of `cluster init` whose nodes run from copies of their directories, as on real machines."""

import errno
import http.client
import json
import os
import random
import re
import select
import shutil
import signal
import socket
import ssl
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any

from .local_cluster import BINARY, TIMEOUT_SECONDS, LocalCluster, wait_until

CONNECTION_ERRORS = (OSError, http.client.IncompleteRead)  # A server can stop in the middle of a reply.


@contextmanager
def edit_state_file(path: Path) -> Iterator[Any]:
    """Writes the content back without its checksum, as releases up to 0.3.0 did."""
    content = json.loads(path.read_text())
    content.pop("checksum", None)
    yield content
    path.write_text(json.dumps(content))


def wait_for_process_groups(group_ids: list[int]) -> None:
    """A killed etcd member can outlast its node, and still hold its ports and change its files."""
    search = subprocess.run(["pgrep", "--pgroup", ",".join(map(str, group_ids))], stdout=subprocess.PIPE)
    for process_id in search.stdout.split():
        with (suppress(ProcessLookupError, FileNotFoundError),  # The second for one that is being reaped.
              open(os.pidfd_open(int(process_id)), "rb", 0) as process):
            poller = select.poll()
            poller.register(process, select.POLLIN)  # Readable once all threads have ended.
            assert poller.poll(1000 * TIMEOUT_SECONDS), f"process {int(process_id)} outlasts SIGKILL"


def reserve_subnet(lock: socket.socket) -> str:
    """Returns three bytes of a loopback address, which no other test gets until `lock` is closed."""
    while True:
        subnet = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}"
        try:
            lock.bind(f"\0dfamin-subnet-{subnet}")
            return subnet
        except OSError as error:
            assert error.errno == errno.EADDRINUSE


class MachineCluster(LocalCluster):
    """A context manager. `options` are those of `cluster init` and `cluster add`."""

    def __init__(self, root: Path, node_count: int, *options: str | Path) -> None:
        super().__init__(root / "cluster", node_count)
        self.root = root
        self.node_binary = BINARY
        self.options = ("--threads", "1", "--memory-mib", "512", *options)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self._subnet_lock = socket.socket(socket.AF_UNIX)
        self._subnet = reserve_subnet(self._subnet_lock)
        self.create_directory()

    def __enter__(self) -> "MachineCluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_processes(self.processes)
        for directory in list(self.root.rglob("etcd")):
            shutil.rmtree(directory, ignore_errors=True)
        self._subnet_lock.close()

    def create_directory(self) -> None:
        hosts_file = self.root / "hosts.txt"
        hosts_file.write_text("".join(f"{self.get_host(node_id)}\n" for node_id in range(self.node_count)))
        self.run_operator("init", "--hosts", hosts_file, *self.options)

    def get_host(self, node_id: int) -> str:
        return f"{self._subnet}.{node_id + 10}"

    def get_address(self, node_id: int = 0) -> tuple[str, int]:
        return self.get_host(node_id), 7400

    def get_machine(self, node_id: int) -> Path:
        return self.root / f"machine-{node_id}"

    def read_log(self, node_id: int) -> str:
        return (self.root / f"node-{node_id}.log").read_text(errors="replace")

    def read_saved_revision(self, node_id: int) -> int:
        """Returns that of the node's voter list, or 0."""
        path = self.get_machine(node_id) / "data/cluster/state.json"
        return int(json.loads(path.read_text())["voters"]["revision"]) if path.exists() else 0

    def open_etcd_connection(self, node_id: int,
                             timeout: float = TIMEOUT_SECONDS) -> http.client.HTTPSConnection:
        context = ssl.create_default_context(cafile=self.directory / "authority/ca.pem")
        context.load_cert_chain(self.directory / "authority/operator.pem",
                                self.directory / "authority/operator.key")
        return http.client.HTTPSConnection(self.get_host(node_id), 7402, context=context, timeout=timeout)

    def call_etcd(self, node_id: int, method: str, request: dict[str, str],
                  timeout: float = TIMEOUT_SECONDS) -> Any:
        """Returns the reply of the node's member, or False if the call fails."""
        try:
            with closing(self.open_etcd_connection(node_id, timeout)) as connection:
                connection.request("POST", f"/v3/{method}", json.dumps(request))
                response = connection.getresponse()
                return response.status == http.HTTPStatus.OK and json.load(response)
        except CONNECTION_ERRORS:
            return False

    def run_operator(self, command: str, *arguments: object, exit_code: int | None = 0) -> Any:
        return self.run("cluster", command, "--directory", self.directory, *arguments, exit_code=exit_code)

    def start_processes(self, node_ids: Iterable[int], prefix: Iterable[str] = ()) -> None:
        for node_id in node_ids:
            machine = self.get_machine(node_id)
            if not machine.exists():
                shutil.copytree(self.directory / f"node-{node_id}", machine)
            with open(self.root / f"node-{node_id}.log", "a") as log:
                self.processes[node_id] = subprocess.Popen(
                    [*prefix, self.node_binary, "node", "--config", machine / "node.toml"],
                    stdout=log, stderr=log, start_new_session=True)

    def stop_processes(self, node_ids: Iterable[int], signal_number: int = signal.SIGKILL) -> None:
        processes = [self.processes.pop(node_id) for node_id in list(node_ids)]
        for process in processes:
            (os.killpg if signal_number == signal.SIGKILL else os.kill)(process.pid, signal_number)
        if processes and signal_number == signal.SIGKILL:
            wait_for_process_groups([process.pid for process in processes])
        for process in processes:
            process.wait(TIMEOUT_SECONDS)

    def start_all(self) -> None:
        """Starts the stopped nodes, and waits until all vote and hold their data and records."""
        self.start_processes(set(range(self.node_count)) - set(self.processes))
        wait_until(self._is_settled)
        for directory in (self.get_machine(node_id) / "run" for node_id in self.processes):
            if self.node_binary == BINARY and directory.exists():
                wait_until((directory / "records-seal.json").exists)

    def add_nodes(self, node_count: int) -> None:
        """Adds nodes until there are `node_count`, and starts none."""
        for node_id in range(self.node_count, node_count):
            self.run_operator("add", self.get_host(node_id), *self.options)
        self.node_count = node_count

    def grow_to(self, node_count: int) -> None:
        self.add_nodes(node_count)
        self.start_all()

    def simulate_reboot(self, node_id: int) -> None:
        for path in self.get_machine(node_id).glob("run/*seal.json"):
            with edit_state_file(path) as seal:
                seal["boot_id"] = "previous"

    def postpone_rebuilds(self) -> None:
        """From their next start, the nodes rebuild an etcd that has a quorum only after 5 minutes."""
        for config_file in self.root.glob("machine-*/node.toml"):
            config_file.write_text(
                re.sub(r"(failure_timeout_seconds =) \d+", r"\1 60", config_file.read_text()))

    def count_rebuilds(self) -> int:
        return sum(path.read_text(errors="replace").count("event=rebuild_finished")
                   for path in self.root.glob("node-*.log"))

    def wrap_etcd(self, node_ids: Iterable[int], script: str) -> None:
        """From their next start, the nodes run the shell `script` instead of etcd."""
        for node_id in node_ids:
            wrapper = self.root / f"etcd-wrapper-{node_id}"
            wrapper.write_text(f"#!/bin/sh\n{script}\n")
            wrapper.chmod(0o700)
            for directory in (self.directory / f"node-{node_id}", self.get_machine(node_id)):
                for config_file in directory.glob("node.toml"):
                    config_file.write_text(config_file.read_text().replace("'etcd'", f"'{wrapper}'"))

    def get_status(self, *options: object) -> Any:
        return json.loads(self.run("cluster", "status", "--json", *options, exit_code=None).stdout or "{}")

    def wait_for_problem(self, text: str, *options: object) -> str:
        """Returns the first problem that contains `text`. `options` are those of `cluster status`."""
        return str(wait_until(
            lambda: [line for line in self.get_status(*options).get("problems", []) if text in line])[0])

    def get_job_code(self, name: str, node_id: int) -> int:
        """Returns the HTTP status of a request for the job, or 0 if the node does not answer."""
        try:
            return int(self.send_request("GET", f"/v1/jobs/{name}", node_id=node_id).status)
        except CONNECTION_ERRORS:
            return 0

    def _is_settled(self) -> bool:
        status = self.get_status()
        nodes = [node for node in status.get("nodes", []) if node["state"] == "healthy"]
        return (len(nodes) == self.node_count and status["fully_redundant"] and not status["problems"]
                and sum(node["voter"] for node in nodes) == min(self.node_count, 9))
