"""An interrupted `cluster init` can be repeated, but replaces no cluster that may be in use."""

import itertools
import signal
from pathlib import Path

import pytest
from support.file_calls import trace_command
from support.local_cluster import LocalCluster


@pytest.fixture(autouse=True)
def write_hosts_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("two-hosts").write_text("127.0.0.1\n127.0.0.2\n")
    Path("one-host").write_text("127.0.0.3\n")


def interrupt_init(directory, *options):
    """`options` make strace kill the command."""
    exit_code, _ = trace_command(["cluster", "init", "--hosts", "two-hosts", "--directory", directory],
                                 *options)
    assert exit_code == -signal.SIGKILL


def repeat_init(dfamin, directory, exit_code):
    dfamin.run("cluster", "init", "--hosts", "one-host", "--directory", directory, exit_code=exit_code)


def test_init_is_repeated_after_a_kill_at_any_sync(dfamin):
    for ordinal in itertools.count(1):
        directory = Path(f"cluster-{ordinal}")
        interrupt_init(directory, "-e", f"inject=fsync:signal=KILL:when={ordinal}")
        if (directory / "client.toml").exists():
            break
        repeat_init(dfamin, directory, 0)
        assert LocalCluster(directory, 1).load_config()["endpoints"] == ["https://127.0.0.3:7400"]
        assert ((directory / "node-0/credentials/ca.pem").read_text()
                == (directory / "authority/ca.pem").read_text())
    assert len(list(directory.glob("node-*/node.toml"))) == 2
    repeat_init(dfamin, directory, 2)
    (directory / "client.toml").unlink()
    repeat_init(dfamin, directory, 2)


def test_init_is_not_repeated_once_a_node_has_started(dfamin):
    directory = Path("cluster").absolute()
    interrupt_init(directory, "-P", directory / "node-1", "-e", "inject=fsync:signal=KILL")
    lock_file = directory / "node-0/run/lock"
    lock_file.parent.mkdir()
    lock_file.touch()
    repeat_init(dfamin, directory, 2)
    lock_file.unlink()
    repeat_init(dfamin, directory, 0)
