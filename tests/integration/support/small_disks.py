"""File systems of a fixed size for the fragments of a cluster, without root."""

import os
import shutil
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from .machine_cluster import MachineCluster

RESERVE_MIB = 16
MOUNT_SCRIPT = 'for path; do mount -t tmpfs -o "size=$0" none "$path" || exit; done; echo mounted; read -r _'


def set_node_option(cluster: MachineCluster, key: str, value: int, node_ids: Sequence[int] = ()) -> None:
    """Call it before the first start. `node_ids` defaults to all nodes."""
    for node_id in node_ids or range(cluster.node_count):
        path = cluster.directory / f"node-{node_id}/node.toml"
        lines = [line for line in path.read_text().splitlines() if not line.startswith(f"{key} =")]
        path.write_text("\n".join([f"{key} = {value}", *lines, ""]))


@contextmanager
def mount_small_disks(cluster: MachineCluster, usable_bytes: int,
                      node_ids: Sequence[int] = ()) -> Iterator[list[Path]]:
    """Yields each node's directory of fragments, which links into the mount namespace of another process.
    `node_ids` defaults to all nodes; they must not have started."""
    set_node_option(cluster, "disk_reserve_mib", RESERVE_MIB)
    node_ids = node_ids or range(cluster.node_count)
    mount_points = [cluster.root / f"disk-{node_id}" for node_id in node_ids]
    for mount_point in mount_points:
        mount_point.mkdir()
    with subprocess.Popen(["unshare", "--map-root-user", "--mount", "sh", "-c", MOUNT_SCRIPT,
                           str(usable_bytes + (RESERVE_MIB << 20)), *mount_points],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as owner:
        assert owner.stdout and owner.stdout.readline(), "cannot mount a tmpfs in a user namespace"
        disks = []
        for node_id, mount_point in zip(node_ids, mount_points):
            machine = cluster.get_machine(node_id)
            shutil.copytree(cluster.directory / f"node-{node_id}", machine)
            (machine / "data").mkdir(exist_ok=True)
            disks.append(machine / "data/fragments")
            disks[-1].symlink_to(f"/proc/{owner.pid}/root{mount_point}")
        yield disks


def fill_disk(disk: Path) -> Path:
    """Leaves half of the reserve free. Returns the file that takes the space."""
    path = disk / "filler"
    with path.open("wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - (RESERVE_MIB << 19))
    return path
