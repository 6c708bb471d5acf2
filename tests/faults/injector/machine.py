"""A simulated machine: a node process with its own network namespace, disk and boot ID."""

import os
import re
import signal
import subprocess
import tomllib
import uuid
from contextlib import suppress
from pathlib import Path

from support.full_pipe import fill_pipe
from support.local_cluster import BINARY

from ..history import HistoryWriter
from .disk import Disk
from .network import get_namespace
from .sandbox import STATE_DIRECTORY, run_tool

START_SCRIPT = 'mount --bind "$1" /proc/sys/kernel/random/boot_id && exec "$2" node --config "$3"'


class Machine:
    def __init__(self, node_id: int, log_directory: Path, history: HistoryWriter) -> None:
        self.node_id = node_id
        self.disk = Disk(STATE_DIRECTORY / f"disk-{node_id}")
        self.node_directory = self.disk.mount_point / "node"
        self.data_directory = self.node_directory / "data"
        self._boot_id_file = STATE_DIRECTORY / f"boot-id-{node_id}"
        log_read_descriptor, self._log_descriptor = os.pipe()
        with open(log_read_descriptor) as pipe, (log_directory / f"node-{node_id}.log").open("a") as log:
            self._log_reader = subprocess.Popen(["cat"], stdin=pipe, stdout=log)
        self._history = history
        self._process: subprocess.Popen[bytes] | None = None
        self._memory_limit_mib = 0  # Of the running process.
        self.boot_count = 0
        self.change_boot_id()

    def install_node(self, source_directory: Path) -> None:
        """Replaces all files of the node."""
        run_tool("rm", "-rf", self.node_directory)
        run_tool("cp", "--archive", source_directory, self.node_directory)
        self.disk.sync_writes()

    def change_boot_id(self) -> None:
        self._boot_id_file.write_text(f"{uuid.uuid4()}\n")
        self.boot_count += 1

    def start_node(self) -> None:
        """Does nothing if the node runs."""
        if self._process:
            return
        config_file = self.node_directory / "node.toml"
        self._memory_limit_mib = tomllib.loads(config_file.read_text())["memory_limit_mib"]
        self._process = subprocess.Popen(
            ["ip", "netns", "exec", get_namespace(self.node_id), "sh", "-c", START_SCRIPT, "sh",
             self._boot_id_file, BINARY, config_file],
            stdin=subprocess.DEVNULL, stdout=self._log_descriptor, stderr=self._log_descriptor,
            start_new_session=True, env={**os.environ, "GOMAXPROCS": "2"})

    def block_log(self) -> None:
        """Every write to the node's standard output or standard error blocks until unblock_log."""
        self._log_reader.send_signal(signal.SIGSTOP)
        os.waitpid(self._log_reader.pid, os.WUNTRACED)
        fill_pipe(self._log_descriptor)

    def unblock_log(self) -> None:
        self._log_reader.send_signal(signal.SIGCONT)

    def kill_node(self) -> None:
        """Returns once the node and its etcd member have ended."""
        if not self._process:
            return
        if (exit_code := self._process.poll()) is not None:
            self._history.record_event("node_exit", node=self.node_id, exit_code=exit_code)
        elif peak := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{self._process.pid}/status").read_text()):
            self._history.record_event("peak_memory", node=self.node_id, peak_mib=int(peak[1]) >> 10,
                                       limit_mib=self._memory_limit_mib)
        self._end_processes()

    def await_drain(self, timeout: float) -> None:
        """Follows a SIGTERM. A node that does not end in time is killed."""
        if not self._process:
            return
        try:
            if exit_code := self._process.wait(max(timeout, 0)):
                self._history.record_event("node_exit", node=self.node_id, exit_code=exit_code)
        except subprocess.TimeoutExpired:
            self._history.record_event("timeout", condition=f"node {self.node_id} has drained")
        self._end_processes()

    def _end_processes(self) -> None:
        assert self._process
        self.signal_all_processes(signal.SIGKILL)
        self._process.wait()
        with suppress(ChildProcessError):  # As process 1 of the sandbox, the harness inherits etcd.
            while True:
                os.waitpid(-self._process.pid, 0)
        self._process = None

    def signal_all_processes(self, signal_number: int) -> None:
        if process := self._process:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal_number)

    def signal_node(self, signal_number: int) -> None:
        if self._process:
            self._process.send_signal(signal_number)

    def signal_etcd(self, signal_number: int) -> None:
        if self._process:
            children = subprocess.run(["pgrep", "--parent", str(self._process.pid)], capture_output=True)
            for process_id in children.stdout.split():
                with suppress(ProcessLookupError):
                    os.kill(int(process_id), signal_number)
