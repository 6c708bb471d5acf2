"""Lost, outdated, damaged and full disks."""

import os
import random
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from .machine import Machine
from .process_faults import kill_nodes, pause_processes
from .sandbox import STATE_DIRECTORY, run_tool
from .testbed import Testbed, poll_until

SIGNAL_DELIVERY_SECONDS = 0.1
INDEX_DAMAGE_TIMEOUT_SECONDS = 60
CHECKPOINT_PATTERN = "fragments/*-[134]-*.pack"  # The digit is a Retention.


def get_backup_path(machine: Machine, suffix: str) -> Path:
    return STATE_DIRECTORY / f"backup-{machine.node_id}.{suffix}"


def replace_with_copy(source: Path, destination: Path) -> None:
    run_tool("rm", "-rf", destination)
    run_tool("cp", "--archive", "--sparse=always", source, destination)


def back_up_disks(testbed: Testbed, node_ids: list[int]) -> None:
    """Takes the copies that restore_data_directory and restore_disk_image need."""
    for node_id in node_ids:
        machine = testbed.machines[node_id]
        with pause_processes(testbed, [node_id]):
            time.sleep(SIGNAL_DELIVERY_SECONDS)
            machine.disk.sync_writes()
            replace_with_copy(machine.disk.image, get_backup_path(machine, "img"))
            replace_with_copy(machine.data_directory, get_backup_path(machine, "data"))


def erase_data_directory(_: Testbed, machine: Machine) -> None:
    shutil.rmtree(machine.data_directory)


def reinstall_machine(testbed: Testbed, machine: Machine) -> None:
    machine.install_node(testbed.get_source_directory(machine.node_id))
    machine.change_boot_id()


def restore_data_directory(_: Testbed, machine: Machine) -> None:
    replace_with_copy(get_backup_path(machine, "data"), machine.data_directory)


def restore_disk_image(_: Testbed, machine: Machine) -> None:
    """As after the rollback of a virtual machine, nothing on the disk shows that it is outdated."""
    machine.disk.unmount_image()
    replace_with_copy(get_backup_path(machine, "img"), machine.disk.image)
    machine.disk.mount_image()
    machine.change_boot_id()


DiskChange = Callable[[Testbed, Machine], None]


@contextmanager
def replace_disks(testbed: Testbed, node_ids: list[int], change_disk: DiskChange) -> Iterator[None]:
    with kill_nodes(testbed, node_ids):
        for node_id in node_ids:
            change_disk(testbed, testbed.machines[node_id])
            testbed.machines[node_id].disk.sync_writes()
    yield


def flip_bytes(path: Path, generator: random.Random) -> None:
    with path.open("r+b") as file:
        content = file.read()
        for offset in generator.sample(range(len(content)), min(len(content), 1 + len(content) // 20_000)):
            os.pwrite(file.fileno(), bytes([content[offset] ^ 0xFF]), offset)


def truncate_file(path: Path, generator: random.Random) -> None:
    os.truncate(path, generator.randint(0, path.stat().st_size))


FileDamage = Callable[[Path, random.Random], None]


def damage_files(testbed: Testbed, node_ids: list[int], pattern: str, damage_file: FileDamage) -> None:
    for node_id in node_ids:
        for path in testbed.machines[node_id].data_directory.glob(pattern):
            with suppress(FileNotFoundError):
                damage_file(path, random.Random(f"{node_id}/{path.name}"))


@contextmanager
def damage_scratch_files(testbed: Testbed, node_ids: list[int],
                         damage_file: FileDamage = flip_bytes) -> Iterator[None]:
    damage_files(testbed, node_ids, "scratch/*", damage_file)
    yield


@contextmanager
def damage_index_files(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    """Repeats the damage until a job reports it, because not every epoch spills its index."""
    def damage_and_poll() -> bool:
        damage_files(testbed, node_ids, "scratch/index*", flip_bytes)
        statuses = testbed.operator.run_command("jobs").output or []
        return any("scratch/index" in entry["cause"] for status in statuses for entry in status["recoveries"])

    with suppress(TimeoutError):  # The coverage shows whether there was a recovery.
        poll_until(damage_and_poll, "a job reports a damaged index", INDEX_DAMAGE_TIMEOUT_SECONDS)
    yield


@contextmanager
def damage_fragments(testbed: Testbed, node_ids: list[int], damage_file: FileDamage) -> Iterator[None]:
    """Damages every fragment file of running nodes. The final restart makes them scrub their disks."""
    damage_files(testbed, node_ids, "fragments/*.pack", damage_file)
    yield
    for node_id in node_ids:
        testbed.machines[node_id].kill_node()
        testbed.machines[node_id].start_node()


@contextmanager
def delete_checkpoints(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    """Exceeds what the storage tolerates, but keeps the inputs and the results."""
    with kill_nodes(testbed, node_ids):
        damage_files(testbed, node_ids, CHECKPOINT_PATTERN, lambda path, _: path.unlink())
        testbed.history.record_event("checkpoints_lost")
    yield


@contextmanager
def fill_disks(testbed: Testbed, node_ids: list[int], free_bytes: int) -> Iterator[None]:
    for node_id in node_ids:
        testbed.machines[node_id].disk.fill_space(free_bytes)
    yield
    for node_id in node_ids:
        testbed.machines[node_id].disk.release_space()
