"""All faults by name."""

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from functools import partial

from . import (commit_faults, disk_faults, membership_faults, memory_faults, network_faults, process_faults,
               rebuild_faults, relay_faults, storage_faults, upgrade_faults)
from .machine import Machine
from .testbed import Testbed

TOLERATED_SCOPES = ("one", "minority")
ALL_SCOPES = (*TOLERATED_SCOPES, "majority", "all")
# A cluster of 11 nodes or more tolerates these once it is fully redundant.
LARGE_CLUSTER_SCOPES = ("adjacent_third", "adjacent_minority", "random_tenth", "zone")


@dataclass(frozen=True)
class Fault:
    inject: Callable[[Testbed, list[int]], AbstractContextManager[None]]
    scopes: tuple[str, ...] = TOLERATED_SCOPES  # How many nodes it may affect.
    weight: int = 1  # Its relative frequency in the schedules of plain seeds.
    destroys_data: bool = False  # If so, it starts only in a fully redundant cluster.
    needs_backup: bool = False
    disconnects_nodes: bool = False  # While it lasts, no other node gets a reply from its nodes.


DISK_CHANGES: dict[str, disk_faults.DiskChange] = {
    "empty_data": disk_faults.erase_data_directory,
    "reinstall": disk_faults.reinstall_machine,
    "old_data": disk_faults.restore_data_directory,
    "old_disk_image": disk_faults.restore_disk_image,
}

FAULTS = {
    "none": Fault(lambda _testbed, _node_ids: nullcontext(), weight=0),
    "kill": Fault(process_faults.kill_nodes, ALL_SCOPES, weight=3, disconnects_nodes=True),
    "drain": Fault(process_faults.drain_nodes, ALL_SCOPES, weight=0, disconnects_nodes=True),
    "rolling_kills": Fault(process_faults.kill_nodes_in_turn, ("all",), weight=0),
    "kill_etcd": Fault(process_faults.kill_etcd, ALL_SCOPES),
    "power_loss": Fault(process_faults.cut_power, ALL_SCOPES, weight=4, disconnects_nodes=True),
    "pause": Fault(process_faults.pause_processes, ALL_SCOPES, weight=2, disconnects_nodes=True),
    "pause_node": Fault(partial(process_faults.pause_processes, send_signal=Machine.signal_node), weight=2),
    "pause_etcd": Fault(partial(process_faults.pause_processes, send_signal=Machine.signal_etcd)),
    "slow": Fault(process_faults.throttle_nodes, ("one",)),
    "blocked_log": Fault(process_faults.block_logs, ALL_SCOPES, weight=0),
    "partition": Fault(network_faults.partition_nodes, weight=2, disconnects_nodes=True),
    "isolation": Fault(network_faults.isolate_nodes, ("majority", "all")),
    "drop_outgoing": Fault(network_faults.drop_outgoing_packets, disconnects_nodes=True),
    "drop_incoming": Fault(network_faults.drop_incoming_packets, disconnects_nodes=True),
    "broken_link": Fault(network_faults.break_link, ("one",)),
    "reboot_beside_broken_link": Fault(network_faults.reboot_beside_broken_link, ("one",), weight=0),
    "packet_loss": Fault(network_faults.lose_packets, ("one",)),
    "delay": Fault(network_faults.delay_packets, ("one",)),
    "slow_link": Fault(network_faults.limit_bandwidth, ("one",), weight=0),
    "silent_name_server": Fault(network_faults.drop_name_queries, ("all",), weight=0),
    "flapping": Fault(network_faults.flap_links, ("one",)),
    "connection_resets": Fault(network_faults.reset_connections, ALL_SCOPES, weight=0),
    "drop_client_replies": Fault(network_faults.drop_client_replies, ALL_SCOPES, weight=0),
    "delayed_commit": Fault(commit_faults.delay_commit, ("one",), weight=0),
    "low_memory": Fault(memory_faults.reduce_memory, ("all",), weight=0),
    "low_disk": Fault(partial(disk_faults.fill_disks, free_bytes=300 << 20)),
    "full_disk": Fault(partial(disk_faults.fill_disks, free_bytes=0)),
    **{name: Fault(partial(disk_faults.replace_disks, change_disk=change_disk), destroys_data=True,
                   needs_backup=name.startswith("old_")) for name, change_disk in DISK_CHANGES.items()},
    "corrupt_fragments": Fault(partial(disk_faults.damage_fragments, damage_file=disk_faults.flip_bytes),
                               destroys_data=True),
    "truncated_fragments": Fault(partial(disk_faults.damage_fragments, damage_file=disk_faults.truncate_file),
                                 destroys_data=True),
    "failed_disk": Fault(storage_faults.fail_disks, weight=0),
    "hung_disk": Fault(storage_faults.hang_disks, weight=0),
    "loss_after_deleted_packs": Fault(
        partial(storage_faults.damage_packs_before_loss, damage_file=storage_faults.delete_file), weight=0),
    "loss_after_damaged_headers": Fault(
        partial(storage_faults.damage_packs_before_loss, damage_file=storage_faults.damage_record_headers),
        weight=0),
    "loss_after_removal": Fault(storage_faults.remove_node_before_loss, weight=0),
    "lost_checkpoints": Fault(disk_faults.delete_checkpoints, ("all",), weight=0),
    "corrupt_scratch": Fault(disk_faults.damage_scratch_files, ALL_SCOPES, weight=0),
    "corrupt_index": Fault(disk_faults.damage_index_files, ALL_SCOPES, weight=0),
    "truncated_scratch": Fault(
        partial(disk_faults.damage_scratch_files, damage_file=disk_faults.truncate_file), ALL_SCOPES,
        weight=0),
    "replace_running": Fault(membership_faults.replace_running_node, ("one",), destroys_data=True),
    "replace_destroyed": Fault(membership_faults.replace_destroyed_node, ("one",), destroys_data=True),
    "replace_in_turn": Fault(membership_faults.replace_nodes_in_turn, ("all",), weight=0, destroys_data=True),
    "erased_etcd": Fault(
        partial(rebuild_faults.damage_etcd_and_recover, change_disk=rebuild_faults.erase_etcd_directory),
        ("all_voters",), weight=0),
    "old_etcd": Fault(
        partial(rebuild_faults.damage_etcd_and_recover, change_disk=rebuild_faults.restore_etcd_directory),
        ("all",), weight=0, needs_backup=True),
    "restart_in_partition": Fault(rebuild_faults.restart_cut_off_nodes, ("voter_majority",), weight=0),
    "destruction": Fault(rebuild_faults.destroy_nodes, ("minority",), weight=0, destroys_data=True),
    "partition_before_loss": Fault(rebuild_faults.partition_before_loss, ("adjacent_minority",), weight=0,
                                   destroys_data=True),
    "partition_before_partial_loss": Fault(partial(rebuild_faults.partition_before_loss, survivor_count=1),
                                           ("adjacent_minority",), weight=0, destroys_data=True),
    "obsolete_seeds": Fault(membership_faults.restart_with_obsolete_seeds, ("one",), weight=0),
    "relay_partition": Fault(relay_faults.partition_relays, weight=0),
    "drop_relay_requests": Fault(relay_faults.drop_relay_requests, weight=0),
    "drop_relay_replies": Fault(relay_faults.drop_relay_replies, weight=0),
    "broken_voter_link": Fault(partial(relay_faults.break_voter_links, voters=slice(1)), weight=0),
    "single_voter_link": Fault(partial(relay_faults.break_voter_links, voters=slice(1, None)), weight=0),
    "no_voter_link": Fault(partial(relay_faults.break_voter_links, voters=slice(None)), weight=0),
    "blocked_relay_port": Fault(relay_faults.block_relay_port, weight=0),
    "upgrade": Fault(upgrade_faults.upgrade_at_once, ("all",), weight=0),
    "rolling_upgrade": Fault(upgrade_faults.upgrade_one_by_one, ("all",), weight=0),
}
