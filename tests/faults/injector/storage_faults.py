"""Faults of the disks of running nodes, and an operator who trusts what the cluster reports afterwards."""

import os
import random
import re
import secrets
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from support.local_cluster import CommandRunner

from ..clients.workloads import make_download_options
from .disk_faults import FileDamage, damage_files, replace_disks
from .machine import Machine
from .process_faults import kill_nodes
from .sandbox import STATE_DIRECTORY, run_tool
from .testbed import Testbed, poll_until

PACK_CHECK_SECONDS = 10  # A node compares its packs with their files every 3 s.


def erase_fragments(_: Testbed, machine: Machine) -> None:
    shutil.rmtree(machine.data_directory / "fragments")


def delete_file(path: Path, _: random.Random) -> None:
    path.unlink()


def damage_record_headers(path: Path, generator: random.Random) -> None:
    with path.open("r+b") as file:
        for match in re.finditer(b"DFAFRAG", file.read()):
            if generator.random() < 0.5:
                os.pwrite(file.fileno(), bytes(64), match.start())


def wait_until_unhealthy(testbed: Testbed, node_ids: list[int]) -> None:
    poll_until(lambda: testbed.refresh_cluster_status()
               and not any(node["healthy"] for node in testbed.cluster_status["nodes"]
                           if node["id"] in node_ids),
               f"nodes {node_ids} are unhealthy")


@contextmanager
def fail_disks(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    """Every operation fails with EIO, until the machines reboot."""
    machines = [testbed.machines[node_id] for node_id in node_ids]
    for machine in machines:
        machine.disk.shut_down()
    yield
    wait_until_unhealthy(testbed, node_ids)
    with kill_nodes(testbed, node_ids):
        for machine in machines:
            machine.disk.unmount_image()
            machine.disk.mount_image()
            machine.change_boot_id()


@contextmanager
def hang_disks(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    mount_points = [testbed.machines[node_id].disk.mount_point for node_id in node_ids]
    for mount_point in mount_points:
        run_tool("fsfreeze", "--freeze", mount_point)
    try:
        yield
        wait_until_unhealthy(testbed, node_ids)
    finally:
        for mount_point in mount_points:
            run_tool("fsfreeze", "--unfreeze", mount_point)


@contextmanager
def require_intact_result(testbed: Testbed) -> Iterator[None]:
    """Stores a result that nobody reads during the context. The clients download theirs at the end."""
    job = f"archive-{secrets.token_hex(4)}"
    input_file = STATE_DIRECTORY / "archive.dfa"
    CommandRunner().run("generate", "random", "--states", 50_000, "--symbols", 4, "-o", input_file)
    poll_until(lambda: testbed.operator.run_command("submit", job, input_file, "--wait").exit_code == 0,
               f"job {job} completes")

    def download_result() -> dict[str, str]:
        return testbed.operator.run_command("download", job, *make_download_options()).files

    expected = poll_until(download_result, f"job {job} is downloaded")
    testbed.wait_until_redundant()
    yield
    poll_until(lambda: download_result() == expected, f"job {job} is downloaded after a tolerated loss")


def destroy_tolerated_disks(testbed: Testbed, spared_nodes: list[int]) -> None:
    """Requires a cluster that tolerates any minority. The disks with the most data are destroyed."""
    def count_stored_bytes(node_id: int) -> int:
        return shutil.disk_usage(testbed.machines[node_id].disk.mount_point).used

    candidates = sorted(testbed.list_other_nodes(spared_nodes), key=count_stored_bytes, reverse=True)
    node_ids = candidates[:(len(testbed.machines) - 1) // 2]
    with replace_disks(testbed, node_ids, erase_fragments):
        testbed.history.record_event("disks_destroyed", nodes=node_ids)


@contextmanager
def damage_packs_before_loss(testbed: Testbed, node_ids: list[int],
                             damage_file: FileDamage) -> Iterator[None]:
    """The damaged nodes keep running. Others lose their disks as soon as the cluster is fully redundant."""
    with require_intact_result(testbed):
        damage_files(testbed, node_ids, "fragments/*.pack", damage_file)
        time.sleep(PACK_CHECK_SECONDS)
        yield
        testbed.wait_until_redundant()
        destroy_tolerated_disks(testbed, node_ids)


@contextmanager
def remove_node_before_loss(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    """One node is removed while the others are destroyed. More disks are lost as soon as that returns."""
    removed_node, *destroyed_nodes = node_ids
    with require_intact_result(testbed), kill_nodes(testbed, destroyed_nodes):
        for node_id in destroyed_nodes:
            erase_fragments(testbed, testbed.machines[node_id])
        testbed.remove_node(removed_node)
        destroy_tolerated_disks(testbed, destroyed_nodes)
        yield
