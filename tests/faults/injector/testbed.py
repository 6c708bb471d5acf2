"""A cluster of simulated machines, set up and changed with the operator's commands."""

import json
import re
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from support.local_cluster import CommandRunner

from ..clients.client_config import copy_config
from ..clients.client_group import LIVENESS_TIMEOUT_SECONDS
from ..clients.recording_client import RecordingClient
from ..history import HistoryWriter
from .machine import Machine
from .network import Network, get_address, get_host_name, start_name_service
from .sandbox import STATE_DIRECTORY, initialize_sandbox, install_previous_release

MAX_NODE_COUNT_WITHOUT_ZONES = 10
MAX_VOTER_COUNT = 9
API_PORT = 7400
PEER_PORT = API_PORT + 1
ETCD_CLIENT_PORT = API_PORT + 2
NODE_MEMORY_MIB = 2048
HISTORY_FILE = "history.jsonl"
TRACE_DIRECTORY_NAME = "traces"


@dataclass(frozen=True)
class ClusterOptions:
    thread_count: int = 1  # Of each node.
    memory_limits_mib: tuple[int, ...] = (NODE_MEMORY_MIB,)  # By node ID, repeated cyclically.
    allows_zones: bool = True  # If so, a cluster of over MAX_NODE_COUNT_WITHOUT_ZONES nodes has zones.
    zone_count: int = 3  # They alternate from line to line of the hosts file.
    writes_traces: bool = False
    runs_previous_release: bool = False  # Until an upgrade fault.
    no_disk_rollback: bool = False  # The setting of that name, which rules out the fault old_disk_image.
    uses_host_names: bool = False  # Otherwise the hosts file has IP addresses.


def poll_until(get_value: Callable[[], Any], condition: str,
               timeout: float = LIVENESS_TIMEOUT_SECONDS) -> Any:
    """Returns the first true result of `get_value`, or raises TimeoutError with `condition`."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(condition)
        time.sleep(0.3)
    return value


def set_memory_limit(config_file: Path, limit_mib: int) -> None:
    config_file.write_text(re.sub(r"(?<=memory_limit_mib = )\d+", str(limit_mib), config_file.read_text()))


class Testbed:
    def __init__(self, node_count: int, output_directory: Path,
                 options: ClusterOptions = ClusterOptions()) -> None:
        initialize_sandbox()
        if options.runs_previous_release:
            install_previous_release()
        self.output_directory = output_directory
        self.history = HistoryWriter(output_directory / HISTORY_FILE)
        self.network = Network()
        if options.uses_host_names:
            start_name_service()
        self.machines: dict[int, Machine] = {}
        has_zones = options.allows_zones and node_count > MAX_NODE_COUNT_WITHOUT_ZONES
        # By node ID, including removed nodes.
        self.zones = [f"zone{node_id % options.zone_count}" if has_zones else ""
                      for node_id in range(node_count)]
        self.cluster_status: dict[str, Any] = {}  # The latest one that a node with a quorum gave.
        self._options = options
        self._node_options = ("--threads", options.thread_count, "--memory-mib", NODE_MEMORY_MIB)
        self._directory = STATE_DIRECTORY / "cluster"
        self.authority_directory = self._directory / "authority"
        self.config_file = self._directory / "client.toml"
        self.non_voter_config_file = STATE_DIRECTORY / "non-voters.toml"  # Follows `cluster_status`.
        self.operator = RecordingClient("operator", self.config_file, self.history)

        hosts_file = STATE_DIRECTORY / "hosts"
        hosts_file.write_text("\n".join(" ".join(self._get_host_entry(index)) for index in range(node_count)))
        self.run_cluster_command("init", "--hosts", hosts_file, *self._node_options,
                                 *["--no-disk-rollback"] * options.no_disk_rollback)
        for node_id in range(node_count):
            self._start_machine(node_id)

    def get_source_directory(self, node_id: int) -> Path:
        return self._directory / f"node-{node_id}"

    def get_host(self, node_id: int) -> str:
        return get_host_name(node_id) if self._options.uses_host_names else get_address(node_id)

    def list_other_nodes(self, node_ids: list[int]) -> list[int]:
        return [node_id for node_id in self.machines if node_id not in node_ids]

    def list_voters(self) -> list[int]:
        return [node["id"] for node in self.cluster_status["nodes"] if node["voter"]]

    def list_non_voters(self) -> list[int]:
        return self.list_other_nodes(self.list_voters())

    def refresh_cluster_status(self) -> bool:
        status = self.operator.run_command("cluster status").output
        is_current = bool(status and status["connected"] and status["coordinator"] is not None)
        if is_current:
            self.cluster_status = status
            endpoints = [f"https://{self.get_host(node_id)}:{API_PORT}" for node_id in self.list_non_voters()]
            copy_config(self.config_file, self.non_voter_config_file, endpoints)
        return is_current

    def wait_until_redundant(self) -> None:
        """Waits for what an operator checks before taking machines down."""
        poll_until(lambda: self.refresh_cluster_status() and self._is_redundant(),
                   "all nodes are healthy, and storage and voters are fully redundant")

    def add_node(self, zone: str) -> None:
        node_id = len(self.zones)
        self.zones.append(zone)
        output = self.run_cluster_command("add", *self._get_host_entry(node_id), *self._node_options,
                                          "--json")
        assert json.loads(output)["id"] == node_id, f"`cluster add` printed {output}, expected ID {node_id}"
        self._start_machine(node_id)

    def remove_node(self, node_id: int) -> None:
        self.run_cluster_command("remove", node_id, "--timeout", 30)
        self.machines.pop(node_id).kill_node()

    def run_cluster_command(self, *arguments: object) -> str:
        """Repeats the command until it succeeds, and returns its standard output."""
        def run_once() -> Any:
            process = CommandRunner().run("cluster", *arguments, "--directory", self._directory,
                                          exit_code=None)
            self.history.record_event("cluster_command", arguments=list(map(str, arguments)),
                                      exit_code=process.returncode, error=process.stderr)
            return process if process.returncode == 0 else None

        return poll_until(run_once, f"`cluster {' '.join(map(str, arguments))}` succeeds").stdout

    def _is_redundant(self) -> bool:
        nodes = [node for node in self.cluster_status["nodes"]
                 if node["id"] in self.machines and node["healthy"]]
        expected_voter_count = min(MAX_VOTER_COUNT, (len(self.machines) - 1) // 2 * 2 + 1)
        return (len(nodes) == len(self.machines) and self.cluster_status["fully_redundant"]
                and sum(node["voter"] for node in nodes) >= expected_voter_count)

    def _get_host_entry(self, node_id: int) -> list[str]:
        return [self.get_host(node_id), *self.zones[node_id].split()]

    def _start_machine(self, node_id: int) -> None:
        config_file = self.get_source_directory(node_id) / "node.toml"
        limits_mib = self._options.memory_limits_mib
        set_memory_limit(config_file, limits_mib[node_id % len(limits_mib)])
        if self._options.writes_traces:
            trace_directory = json.dumps(str(self.output_directory / TRACE_DIRECTORY_NAME))
            config_file.write_text(f"trace_directory = {trace_directory}\n{config_file.read_text()}")
        self.network.add_host(node_id)
        machine = self.machines[node_id] = Machine(node_id, self.output_directory, self.history)
        machine.install_node(self.get_source_directory(node_id))
        machine.start_node()
