"""Input files that change while they are read, and temporary files that are damaged."""

import os
import re
import resource
import shutil
import signal
import struct
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from support.local_cluster import BINARY, TIMEOUT_SECONDS, wait_until
from support.small_automata import write_table

# Their files have equal sizes, and a mixture of them is a third automaton.
VERSIONS = {"old": ([(0, 1), (1, 0), (0, 0)], 0), "new": ([(1, 2), (0, 2), (0, 1)], 1)}


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def make_traced_command(arguments, *options):
    return ["strace", "-o", "trace.log", "-f", "-y", "-e", "trace=pread64,pwrite64", *options, BINARY,
            *arguments, "--threads", "1"]


def list_call_ordinals(arguments, call_name, file_pattern):
    """Returns the ordinals of the calls that access a file whose name matches `file_pattern`."""
    with open("stdin", "a+") as stream:
        stream.seek(0)
        subprocess.run(make_traced_command(arguments), stdin=stream, capture_output=True, check=True)
    paths = re.findall(rf"{call_name}\(\d+<(.*?)>", Path("trace.log").read_text())
    return [ordinal for ordinal, path in enumerate(paths, 1) if re.search(file_pattern, path)]


def run_with_pause(arguments, call_name, ordinal, inject_fault):
    """Calls `inject_fault` with the process ID, while the command is stopped after that call."""
    Path("trace.log").write_text("")
    command = make_traced_command(arguments, "-e", f"inject={call_name}:signal=STOP:when={ordinal}")
    with open("stdin") as stream, subprocess.Popen(command, stdin=stream, stdout=subprocess.PIPE,
                                                   stderr=subprocess.PIPE, start_new_session=True) as process:
        try:
            stop = wait_until(lambda: re.search(r"(\d+) +--- stopped", Path("trace.log").read_text()))
            inject_fault(stop[1])
            os.kill(int(stop[1]), signal.SIGCONT)
            output, errors = process.communicate(timeout=TIMEOUT_SECONDS)
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    return process.returncode, output, errors


def replace_link(_):
    Path("current").unlink()
    Path("current").symlink_to("new")


def overwrite_with_old_times(_):
    for path in Path("current").iterdir():
        status = path.stat()
        path.write_bytes(Path("new", path.name).read_bytes())
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize("change_input", [replace_link, overwrite_with_old_times])
@pytest.mark.parametrize("extension", ["dfa", "edges", "dfa.zst", "csv", "att"])
def test_change_after_any_read_is_an_error(dfamin, extension, change_input):
    options = ["--att-dialect", "openfst"]
    for name, (rows, start_state) in VERSIONS.items():
        Path(name).mkdir()
        table = write_table(Path("table.dfa"), rows, start_state)
        dfamin.run("convert", table, "-o", f"{name}/input.{extension}", *options)

    def restore_input():
        shutil.copytree("old", "copy", dirs_exist_ok=True)
        Path("current").unlink(missing_ok=True)
        Path("current").symlink_to("copy")

    restore_input()
    arguments = ["info", f"current/input.{extension}", *options]
    expected = dfamin.run(*arguments).stdout.encode()
    exit_codes = set()
    for ordinal in list_call_ordinals(arguments, "pread64", r"/input\."):
        restore_input()
        exit_code, output, errors = run_with_pause(arguments, "pread64", ordinal, change_input)
        exit_codes.add(exit_code)
        assert b"changed while it was read" in errors or output in [
            expected, dfamin.run(*arguments).stdout.encode()]
    assert 2 in exit_codes


@pytest.mark.parametrize("input_name, output_name", [
    ("-", "out.dfa"), ("input.dfa", "-"), ("input.dfa", "out.edges.zst"), ("duplicates.edges", "out.dfa"),
])
def test_damaged_temporary_file_is_an_error(dfamin, input_name, output_name):
    def flip_bit(process_id):
        for link in Path(f"/proc/{process_id}/fd").iterdir():
            if ".dfamin-" in os.readlink(link):
                content = link.read_bytes()
                index = max(len(content) - 4, 0)
                link.write_bytes(content[:index] + bytes([content[index] ^ 1]) + content[index + 1:])

    shutil.copy(write_table(Path("input.dfa"), [(0, 1), (1, 0)]), "stdin")
    dfamin.run("convert", "input.dfa", "-o", "duplicates.edges")
    with open("duplicates.edges", "ab") as file:
        file.write(struct.pack("<3I", 1, 0, 0))
    arguments = ["convert", input_name, "-o", output_name]
    ordinal = list_call_ordinals(arguments, "pwrite64", r"\.dfamin-")[-1]
    Path(output_name).unlink(missing_ok=True)
    exit_code, output, errors = run_with_pause(arguments, "pwrite64", ordinal, flip_bit)
    assert (exit_code, output) == (1, b"") and b"is damaged" in errors and not Path(output_name).exists()


def test_long_standard_input_equals_its_file(dfamin, small_input):
    process = subprocess.run([BINARY, "info", "-"], input=small_input.read_bytes(), capture_output=True)
    assert process.stdout.decode() == dfamin.run("info", small_input).stdout


def test_lack_of_memory_for_a_zstd_window_is_not_bad_input():
    content = write_table(Path("input.dfa"), [(1, 0)]).read_bytes()
    header = b"\x28\xb5\x2f\xfd\x00" + bytes([21 << 3])  # A window of 2 GiB, and no content size.
    Path("input.dfa.zst").write_bytes(header + (len(content) << 3 | 1).to_bytes(3, "little") + content)
    process = subprocess.run([BINARY, "info", "input.dfa.zst"], capture_output=True,
                             preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, (1 << 31, 1 << 31)))
    assert process.returncode == 1 and b"memory" in process.stderr
