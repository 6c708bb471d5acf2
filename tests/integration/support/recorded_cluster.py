"""Restores the cluster that make_release_fixture.py recorded for a release."""

import errno
import json
import shutil
import socket
import tomllib
from contextlib import contextmanager
from pathlib import Path

from .earlier_releases import RELEASE_DIRECTORY
from .local_cluster import LocalCluster, run_program, wait_until
from .small_automata import write_text
from make_release_fixture import NODE_COUNT

INTACT_DISK_STATE = 3


def try_lock_addresses(lock, release):
    """etcd's data fixes the addresses of a recorded cluster, so its users on one machine take turns."""
    try:
        lock.bind(f"\0dfamin-release-{release}")
        return True
    except OSError as error:
        assert error.errno == errno.EADDRINUSE
        return False


def seal_data_directory(node_directory):
    """Makes the extracted directory count as the one that the killed node left, as in an upgrade. From
    release 0.4.0 on, a node would otherwise take it for a restored backup."""
    for log_file in node_directory.glob("data/etcd/member/wal/*.wal"):
        log_file.touch()
    for marker in (node_directory / "data/etcd/seal", *node_directory.glob("data/cluster/records-seal")):
        status = marker.stat()
        seal = {"version": 2, "identity": [status.st_ino, *divmod(status.st_ctime_ns, 10**9)],
                "disk": INTACT_DISK_STATE,
                "boot_id": Path("/proc/sys/kernel/random/boot_id").read_text().strip()}
        write_text(node_directory / f"run/{marker.name}.json", json.dumps(seal))


@contextmanager
def restore_cluster(directory, release):
    """Yields the stopped cluster of `release`, with its own node.toml and data, and new certificates."""
    cluster = LocalCluster(directory / "cluster", NODE_COUNT)
    recorded = directory / "recorded"
    recorded.mkdir()
    run_program("tar", "-xJf", RELEASE_DIRECTORY / f"{release}.tar.xz", "-C", recorded)
    cluster.run("cluster", "init", "--hosts", recorded / "hosts.txt", "--directory", cluster.directory)
    for path in recorded.glob("cluster/node-*/*"):
        path.replace(directory / path.relative_to(recorded))
    for formation_record in cluster.directory.glob("node-*/formed-*.json"):
        seal_data_directory(formation_record.parent)
    node_config = tomllib.loads((cluster.directory / "node-0/node.toml").read_text())
    token = node_config["client_token"]
    client_config = cluster.config_file.read_text()
    cluster.config_file.write_text(client_config.replace(cluster.load_config()["token"], token))
    with socket.socket(socket.AF_UNIX) as lock:
        wait_until(lambda: try_lock_addresses(lock, release))
        # An earlier test may have run these nodes in a directory of the same name.
        for witness in Path("/dev/shm").glob(f"dfamin-{node_config['cluster_name']}-*.json"):
            witness.unlink()
        try:
            yield cluster
        finally:
            cluster.stop_nodes()
            for data_directory in cluster.directory.glob("node-*/data"):
                shutil.rmtree(data_directory)
