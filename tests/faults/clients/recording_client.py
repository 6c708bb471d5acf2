"""Runs client commands, and records each request and reply."""

import dataclasses
import hashlib
import json
import subprocess
import tempfile
from pathlib import Path

from support.local_cluster import BINARY, TIMEOUT_SECONDS

from ..history import HistoryWriter, Reply


class RecordingClient:
    def __init__(self, name: str, config_file: Path, history: HistoryWriter) -> None:
        self.name = name
        self.history = history
        self._config_file = config_file.resolve()

    def run_command(self, command: str, job: str | None = None, *options: object,
                    recorded_command: str | None = None) -> Reply:
        """Runs in an empty working directory, whose files become part of the reply."""
        arguments = [*command.split(), *([job] if job else []), *map(str, options)]
        command = recorded_command or command
        self.history.record_event("request", command=command, client=self.name, arguments=arguments)
        with tempfile.TemporaryDirectory() as directory:
            start_time = self.history.get_time()
            exit_code, output, error = self._run_process(arguments, directory)
            end_time = self.history.get_time()
            files = {path.name: hashlib.sha256(path.read_bytes()).hexdigest()
                     for path in Path(directory).iterdir()}
        reply = Reply(self.name, command, job, start_time, end_time, exit_code, json.loads(output or "null"),
                      error.strip().rpartition("\n")[2], files)
        self.history.record_event("reply", reply=dataclasses.asdict(reply))
        return reply

    def _run_process(self, arguments: list[str], directory: str) -> tuple[int | None, str, str]:
        try:
            process = subprocess.run([BINARY, *arguments, "--json", "--config", self._config_file],
                                     cwd=directory, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            return None, "", f"still running after {TIMEOUT_SECONDS} s"
        return process.returncode, process.stdout, process.stderr
