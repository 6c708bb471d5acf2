"""Closed and failing standard streams."""

import os
import subprocess
from contextlib import contextmanager

import pytest
from support.local_cluster import BINARY, TIMEOUT_SECONDS
from support.small_automata import ROWS, write_table, write_text


@pytest.fixture(autouse=True)
def input_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_table(tmp_path / "input.dfa", ROWS)
    write_table(tmp_path / "other.dfa", [(0, 0, 0)])


@contextmanager
def open_failing_stream(fault):
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open(write_descriptor, "w") as closed_pipe, open("/dev/full", "w") as full_disk:
        yield closed_pipe if fault == "closed_pipe" else full_disk


@pytest.mark.parametrize("fault", ["closed_pipe", "full_disk", "closed"])
@pytest.mark.parametrize("stream_name, command, exit_code", [
    ("stdout", "--version", 1),
    ("stdout", "info input.dfa --json", 1),
    ("stdout", "convert input.dfa -o -", 1),
    ("stdout", "verify --input input.dfa --output input.dfa", 3),
    ("stderr", "convert input.dfa -o -", 0),
    ("stderr", "verify --input input.dfa --output other.dfa", 1),
    ("stderr", "info absent.dfa", 2),
])
def test_exit_code_with_a_failing_stream(fault, stream_name, command, exit_code):
    redirection = {"stdout": ">&-", "stderr": "2>&-"}[stream_name] if fault == "closed" else ""
    with open_failing_stream(fault) as stream:
        assert subprocess.call(["sh", "-c", f'exec "$0" {command} {redirection}', BINARY],
                               timeout=TIMEOUT_SECONDS, **{stream_name: stream}) == exit_code


def test_transfers_outlast_a_failing_standard_error(cluster, job_name, tmp_path):
    for arguments in [["submit", job_name, "input.dfa", "--wait"], ["download", job_name, "-o", "out.dfa"]]:
        with open_failing_stream("full_disk") as stream:
            subprocess.check_call([BINARY, *arguments], env=cluster.environment, stderr=stream,
                                  timeout=TIMEOUT_SECONDS)
    assert (tmp_path / "out.dfa").read_bytes() == (tmp_path / "input.dfa").read_bytes()


@pytest.mark.parametrize("fault", ["closed_pipe", "full_disk"])
def test_no_report_precedes_a_state_map_on_standard_output(cluster, job_name, tmp_path, fault):
    cluster.run("submit", job_name, "input.dfa", "--wait")
    output = write_text(tmp_path / "out.dfa", "earlier")
    command = [BINARY, "download", job_name, "-o", output, "--state-map", "-", "--report", "report.json"]
    with open_failing_stream(fault) as stream:
        assert subprocess.call(command, env=cluster.environment, stdout=stream, timeout=TIMEOUT_SECONDS) == 1
    assert output.read_bytes() == b"earlier" and not (tmp_path / "report.json").exists()


def test_no_file_gets_the_number_of_a_closed_stream(dfamin):
    with dfamin.start_process("info", "-", stdin=subprocess.PIPE,
                              preexec_fn=lambda: os.closerange(1, 3)) as process:
        process.stdin.write("0" * (1 << 21))  # Exceeds the capacity of the pipe, so the command is reading.
        paths = [f"/proc/{process.pid}/fd/{descriptor}" for descriptor in (1, 2)]
        assert list(map(os.path.realpath, paths)) == ["/dev/null"] * 2


@pytest.mark.parametrize("descriptor, exit_code, expected", [(1, 0, "0\t1\ta\ta\n1\n"), (2, 2, "dfamin: ")])
def test_name_of_a_descriptor_does_not_replace_its_file(tmp_path, descriptor, exit_code, expected):
    log = write_text(tmp_path / "log", "earlier\n")
    (tmp_path / "stream").symlink_to(f"/proc/self/fd/{descriptor}")
    write_text(tmp_path / "input.att", "0 1 a\n1\n")
    command = ["sh", "-c", f'exec "$0" convert input.att -o stream {descriptor}>>log', BINARY]
    assert subprocess.call(command, timeout=TIMEOUT_SECONDS) == exit_code
    assert log.read_text().startswith("earlier\n" + expected) and not list(tmp_path.glob("*.syms"))
