"""Input beyond a limit gets a message with the size or the limit."""

import resource
import struct
import subprocess

import pytest
from support.local_cluster import BINARY, TIMEOUT_SECONDS
from support.small_automata import HEADER, write_text

ADDRESS_SPACE_BYTES = 400 << 20


def run_in_limited_memory(directory, *arguments):
    """Returns the standard error of a command that must fail."""
    process = subprocess.run(
        [BINARY, *arguments, "--threads", "1"], cwd=directory, capture_output=True, text=True,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, [ADDRESS_SPACE_BYTES] * 2),
        timeout=TIMEOUT_SECONDS)
    assert process.returncode > 0
    return process.stderr


def test_text_input_names_the_size_of_its_table(tmp_path):
    write_text(tmp_path / "input.att", "".join(f"{state} {state + 1} 4096\n" for state in range(99_998)))
    assert ("input.att: out of memory: its table of 100,000 states and 4,096 symbols needs 1.64 GB"
            in run_in_limited_memory(tmp_path, "info", "input.att"))


@pytest.mark.parametrize("command", ["verify --input in.dfa --output in.dfa", "convert in.dfa -o out.csv"])
def test_part_names_the_size_of_its_table(tmp_path, command):
    state_count = 250_000_000
    with (tmp_path / "in.dfa").open("wb") as file:
        file.write(HEADER.pack(b"DFATABLE", 1, 1, state_count, 0, 0, state_count))
        file.truncate(HEADER.size + state_count * struct.calcsize("<2I"))
    assert "250,000,000 states and 1 symbols needs 2 GB" in run_in_limited_memory(tmp_path, *command.split())


def test_any_other_shortage_names_the_command_and_the_request(tmp_path):
    subprocess.run([BINARY, "generate", "random", "--states", "8000000", "--symbols", "2", "-o", "in.dfa"],
                   cwd=tmp_path, capture_output=True, check=True)
    message = run_in_limited_memory(tmp_path, "minimize", "in.dfa", "-o", "out.dfa")
    assert "minimize: out of memory: " in message and "B requested with " in message


def test_hosts_file_has_at_most_1000_nodes(dfamin, tmp_path):
    hosts = write_text(tmp_path / "hosts.txt", "".join(f"host-{index}.invalid\n" for index in range(1001)))
    process = dfamin.run("cluster", "init", "--hosts", hosts, "--directory", tmp_path / "new", exit_code=2)
    assert "line 1001: too many hosts" in process.stderr
