"""All schedules by name."""

import string
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from .cluster_schedules import (ADJACENT_FAULTS, REBUILD_SECONDS, SCATTERED_FAULTS,
                                generate_concurrent_schedule, generate_cut_off_schedule,
                                generate_disk_schedule, generate_large_cluster_schedule,
                                generate_memory_schedule, generate_rack_schedule, generate_rebuild_schedule,
                                generate_replacement_schedule, generate_unequal_schedule,
                                generate_upgrade_schedule)
from .long_schedule import generate_long_schedule
from .phase_schedules import (JUMP_SCHEDULE, OUTPUT_SCHEDULE, RENUMBERING_SCHEDULE, SHARD_SCHEDULE,
                              SPLIT_SCHEDULE, SWITCH_SCHEDULE, WIDE_ID_SCHEDULE, generate_checkpoint_schedule,
                              generate_closure_schedule, generate_frequent_schedule, generate_phase_schedule,
                              generate_renumbering_schedule, generate_stealing_schedule,
                              generate_sweep_schedule)
from .relay_schedule import COORDINATOR_RESTART, generate_relay_schedule
from .schedule import FaultStep, GrowthStep, Schedule, StaleQuorumStep, generate_burst, generate_schedule
from .spill_schedules import SCRATCH_SCHEDULE, generate_spill_schedule
from .testbed import ClusterOptions

GENERATORS_BY_PREFIX: dict[str, Callable[[int], Schedule]] = {
    "": generate_schedule, "burst": generate_burst, "relay": generate_relay_schedule,
    "long": generate_long_schedule, "phase": generate_phase_schedule, "closure": generate_closure_schedule,
    "memory": generate_memory_schedule, "upgrade": generate_upgrade_schedule,
    "sweep": generate_sweep_schedule, "renumber": generate_renumbering_schedule,
    "steal": generate_stealing_schedule, "frequent": generate_frequent_schedule,
    "spill": generate_spill_schedule, "unequal": generate_unequal_schedule,
    "disk": generate_disk_schedule, "checkpoint": generate_checkpoint_schedule,
    "replace": generate_replacement_schedule, "concurrent": generate_concurrent_schedule,
    "rebuild": generate_rebuild_schedule, "cutoff": generate_cut_off_schedule,
    "racks": generate_rack_schedule,
    "adjacent": partial(generate_large_cluster_schedule, "adjacent_third", ADJACENT_FAULTS),
    "tenth": partial(generate_large_cluster_schedule, "random_tenth", SCATTERED_FAULTS),
    "zone": partial(generate_large_cluster_schedule, "zone", SCATTERED_FAULTS),
}
# Long enough for a non-voter to take over, and too short for it to replace the voter.
COORDINATOR_OUTAGE = FaultStep("kill", "one", "coordinator", "immediate", 10)
FIRST_RESULT = FaultStep("none", "one", "worker", "immediate", 0, True)
ETCD_LOSS = FaultStep("erased_etcd", "all_voters", "voter", "commit", 0, True)
# Its rounds continue after the first commit, so a paused committer has an older round than its successor.
DEEP_WORKLOAD = "layered --states 120000 --symbols 4 --depth 15000"


def make_reboot_overlap(reboot_scope: str) -> FaultStep:
    """One voter is cut off before other voters reboot, so they cannot have rejoined etcd earlier."""
    return FaultStep("partition", "one", "committer", "commit", 0, True,
                     FaultStep("power_loss", reboot_scope, "voter", "immediate"))


NAMED_SCHEDULES = {
    "no_faults": Schedule(2, 3, (FaultStep("none", "one", "worker", "commit", 10),)),
    "stale_committer": Schedule(1, 3, (FaultStep("pause_node", "one", "committer", "commit", 0, True),) * 3,
                                workloads=(DEEP_WORKLOAD,)),
    "delayed_commit": Schedule(1, 3, (FaultStep("delayed_commit", "one", "committer", "commit", 15),) * 3,
                               workloads=(DEEP_WORKLOAD,)),
    "total_power_loss": Schedule(2, 3, (FaultStep("kill", "one", "worker", "rounds", 0, True),
                                        FaultStep("power_loss", "all", "worker", "commit"))),
    "first_start": Schedule(6, 3, (FaultStep("kill", "one", "committer", "queue", 0, True),),
                            waits_for_cluster=False),
    "stale_quorum": Schedule(3, 3, (StaleQuorumStep("old_disk_image"),)),
    "reinstall_after_growth": Schedule(14, 1, (GrowthStep("reinstall"),)),
    "restore_after_growth": Schedule(15, 1, (GrowthStep("old_data"),)),
    "reboot_beside_broken_link": Schedule(
        16, 3, (FaultStep("reboot_beside_broken_link", "one", "worker", "commit", 0, True),)),
    "reboot_overlap": Schedule(10, 3, (make_reboot_overlap("one"),)),
    "tolerated_reboot_overlap": Schedule(
        11, 5, (make_reboot_overlap("one"), make_reboot_overlap("minority"))),
    "hung_member_during_rejoin": Schedule(
        12, 3, (FaultStep("old_disk_image", "one", "voter", "commit",
                          second_step=FaultStep("pause_etcd", "one", "voter", "member_removal", 0, True)),)),
    "stalled_job": Schedule(13, 3, (FaultStep("low_memory", "all", "worker", "commit", 3),),
                            workloads=(DEEP_WORKLOAD,)),
    "jumps_and_priorities": JUMP_SCHEDULE,
    "interrupted_renumbering": RENUMBERING_SCHEDULE,
    "damaged_scratch": SCRATCH_SCHEDULE,
    "interrupted_output": OUTPUT_SCHEDULE,
    "interrupted_split": SPLIT_SCHEDULE,
    "interrupted_switch": SWITCH_SCHEDULE,
    "interrupted_grouping": SHARD_SCHEDULE,
    "wide_ids": WIDE_ID_SCHEDULE,
    "repair_under_load": Schedule(5, 5, (FaultStep("empty_data", "one", "voter", "commit"),
                                         FaultStep("kill", "one", "worker", "commit", 0, True)),
                                  starts_jobs_during_repair=True),
    "failing_disks": Schedule(16, 5, (
        FaultStep("failed_disk", "one", "coordinator", "commit", 0, True),
        FaultStep("hung_disk", "one", "worker", "commit", 0, True,
                  FaultStep("replace_running", "one", "worker", "immediate")))),
    "hung_coordinator_disk": Schedule(
        19, 3, (FaultStep("hung_disk", "one", "coordinator", "commit", 0, True),)),
    "hung_disks_with_relays": Schedule(20, 11, (
        FaultStep("hung_disk", "one", "non_voter", "commit", 0, True,
                  FaultStep("hung_disk", "one", "voter", "commit", 0, True)),)),
    "slow_links": Schedule(21, 5, tuple(FaultStep("slow_link", "one", role, "commit", 0, True)
                                        for role in ("worker", "coordinator"))),
    "blocked_logs_and_lookups": Schedule(
        22, 5, (FaultStep("blocked_log", "all", "worker", "commit", second_step=FaultStep(
            "silent_name_server", "all", "worker", "commit", 0, True,
            FaultStep("kill", "one", "coordinator", "commit", 0, True))),),
        cluster_options=ClusterOptions(uses_host_names=True)),
    "loss_after_pack_damage": Schedule(17, 5, (
        FaultStep("loss_after_deleted_packs", "minority", "worker", "commit"),
        FaultStep("loss_after_damaged_headers", "minority", "worker", "commit"))),
    "loss_after_removal": Schedule(18, 7, (FaultStep("loss_after_removal", "minority", "worker", "commit"),)),
    "erased_etcd": Schedule(23, 3, (FIRST_RESULT, ETCD_LOSS, ETCD_LOSS), workloads=(DEEP_WORKLOAD,)),
    "erased_etcd_with_relays": Schedule(24, 13, (FIRST_RESULT, ETCD_LOSS)),
    "old_etcd": Schedule(25, 5, (FaultStep("old_etcd", "all", "voter", "commit", 0, True),)),
    "cut_off_voter_majority": Schedule(
        26, 13, (FaultStep("restart_in_partition", "voter_majority", "coordinator", "commit", 20, True,
                           rebuild_seconds=REBUILD_SECONDS),),
        cluster_options=ClusterOptions(allows_zones=False)),
    "destroyed_voters": Schedule(
        27, 15, (FaultStep("destruction", "minority", "voter", "commit", 0, True,
                           rebuild_seconds=REBUILD_SECONDS),),
        cluster_options=ClusterOptions(allows_zones=False)),
    "minority_partition": Schedule(
        4, 5, (FaultStep("partition", "minority", "coordinator", "rounds", 0, True),)),
    "paused_relays": Schedule(
        7, 15, (COORDINATOR_RESTART, FaultStep("pause_node", "zone_voters", "voter", "upload", 0, True)),
        clients_use_voters=False),
    "coordinator_without_relay": Schedule(
        8, 11, (COORDINATOR_OUTAGE,
                FaultStep("blocked_relay_port", "one", "coordinator", "immediate", 0, True))),
    "coordinator_with_one_voter": Schedule(
        17, 11, (COORDINATOR_OUTAGE,
                 FaultStep("single_voter_link", "one", "coordinator", "immediate", 0, True))),
    "obsolete_seeds": Schedule(
        9, 11, (COORDINATOR_OUTAGE, FaultStep("obsolete_seeds", "one", "non_voter", "immediate", 7))),
}
NAMED_SCHEDULES |= {
    f"{name}_without_rollback":
        replace(NAMED_SCHEDULES[name], cluster_options=ClusterOptions(no_disk_rollback=True))
    for name in ("total_power_loss", "reboot_overlap", "tolerated_reboot_overlap")}


def split_schedule_name(name: str) -> tuple[str, int]:
    """Returns a key of GENERATORS_BY_PREFIX and the seed that follows it, or raises ValueError."""
    prefix = name.rstrip(string.digits)
    if prefix not in GENERATORS_BY_PREFIX:
        raise ValueError(f"schedule {name} has the unknown prefix {prefix}")
    return prefix, int(name.removeprefix(prefix))


def get_schedule(name: str) -> Schedule:
    if name in NAMED_SCHEDULES:
        return NAMED_SCHEDULES[name]
    prefix, seed = split_schedule_name(name)
    return GENERATORS_BY_PREFIX[prefix](seed)
