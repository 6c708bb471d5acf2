"""Faults after which etcd, or its quorum, is wrong about the jobs."""

import shutil
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from .disk_faults import DiskChange, get_backup_path, reinstall_machine, replace_disks, replace_with_copy
from .machine import Machine
from .network_faults import partition_nodes
from .process_faults import kill_nodes
from .testbed import Testbed


def erase_etcd_directory(_: Testbed, machine: Machine) -> None:
    shutil.rmtree(machine.data_directory / "etcd")


def restore_etcd_directory(_: Testbed, machine: Machine) -> None:
    replace_with_copy(get_backup_path(machine, "data") / "etcd", machine.data_directory / "etcd")


@contextmanager
def damage_etcd_and_recover(testbed: Testbed, node_ids: list[int], change_disk: DiskChange) -> Iterator[None]:
    """The other nodes keep running. The operator accepts no loss."""
    with replace_disks(testbed, node_ids, change_disk):
        testbed.run_cluster_command("recover")
        yield


@contextmanager
def destroy_nodes(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    """The machines return, reinstalled, only after the fault."""
    with partition_nodes(testbed, node_ids), replace_disks(testbed, node_ids, reinstall_machine):
        yield


@contextmanager
def partition_before_loss(testbed: Testbed, node_ids: list[int], survivor_count: int = 0) -> Iterator[None]:
    """The cut-off nodes work among themselves, and are then reinstalled, except for `survivor_count` nodes
    without a vote. Those bring their records to the others, but too few of their fragments."""
    survivors = sorted(set(node_ids) - set(testbed.list_voters()), reverse=True)[:survivor_count]
    with ExitStack() as stack, partition_nodes(testbed, node_ids):
        yield
        stack.enter_context(replace_disks(testbed, sorted(set(node_ids) - set(survivors)), reinstall_machine))


@contextmanager
def restart_cut_off_nodes(testbed: Testbed, node_ids: list[int]) -> Iterator[None]:
    with partition_nodes(testbed, node_ids):
        with kill_nodes(testbed, node_ids):
            pass
        yield
