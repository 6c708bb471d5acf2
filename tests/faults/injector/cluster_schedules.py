"""Schedules for particular clusters: large ones, those with little memory or replaced disks, and old ones."""

import random

from ..clients.job_client import ALL_WORKERS
from .catalog import DISK_CHANGES, FAULTS
from .schedule import (FIRST_TRIGGERS, ROLES, SECOND_FAULTS, FaultStep, HeldPreemption,
                       Schedule, StaleQuorumStep)
from .testbed import ClusterOptions

ADJACENT_FAULTS = ("kill", "power_loss", "pause", "partition", "empty_data", "reinstall")
SCATTERED_FAULTS = (*ADJACENT_FAULTS, "old_data")
REBUILD_SECONDS = 30  # With the rule `stall`, jobs must advance within 60 s of the fault.
# Each takes less time than a rebuild of etcd, and has segments with many data fragments.
SMALL_WORKLOADS = ("random --states 80000 --symbols 8 --reduction 1.5",)
# The last two fit four of the nodes, but not the two that a client may ask for. The first has wide rows.
MEMORY_WORKLOADS = (
    "ids --states 16000 --symbols 4096",
    "random --states 380000 --symbols 64",
    "mixed --states 1250000 --symbols 8 --depth 5000 --numbering hashed",
)
# With equal shares, neither fits the nodes of UNEQUAL_LIMITS_MIB, nor any subset of them.
UNEQUAL_WORKLOADS = (
    "ids --states 3900000 --symbols 4",
    "mixed --states 3800000 --symbols 4 --depth 5000 --numbering hashed",
)
UNEQUAL_LIMITS_MIB = (260, 260, 185, 135, 135, 135)


def generate_large_cluster_schedule(scope: str, fault_names: tuple[str, ...], seed: int) -> Schedule:
    generator = random.Random(seed)
    # The longest duration exceeds the time after which voters are replaced.
    steps = tuple(FaultStep(generator.choice(fault_names), scope, generator.choice(ROLES),
                            generator.choice(FIRST_TRIGGERS), generator.choice((0, 3, 30)), True)
                  for _ in range(3))
    has_zones = scope == "zone"
    return Schedule(seed, generator.choice((12, 15, 21, 30) if has_zones else (11, 13, 16, 20, 31)), steps,
                    cluster_options=ClusterOptions(allows_zones=has_zones))


def generate_cut_off_schedule(seed: int) -> Schedule:
    """A minority with most voters has half of each stripe. It is lost first before the others have rebuilt
    etcd, and then afterwards."""
    steps = (FaultStep("partition_before_partial_loss", "adjacent_minority", "voter", "queue", 18),
             FaultStep("partition_before_loss", "adjacent_minority", "voter", "upload", 0, True,
                       rebuild_seconds=REBUILD_SECONDS))
    return Schedule(seed, (41, 35, 48, 63)[seed % 4], steps, workloads=SMALL_WORKLOADS,
                    cluster_options=ClusterOptions(allows_zones=False))


def generate_rack_schedule(seed: int) -> Schedule:
    """Many small zones alternate in the hosts file of a cluster with several stripes."""
    node_count, zone_count = ((32, 8), (33, 17), (48, 12), (64, 22))[seed % 4]
    steps = tuple(FaultStep("empty_data", "adjacent_third", "non_voter", trigger)
                  for trigger in ("completion", "queue", "completion"))
    return Schedule(seed, node_count, steps, workloads=SMALL_WORKLOADS,
                    cluster_options=ClusterOptions(zone_count=zone_count))


def generate_disk_schedule(seed: int) -> Schedule:
    generator = random.Random(seed)
    *names, last_name = generator.sample(list(DISK_CHANGES), len(DISK_CHANGES))
    steps = [FaultStep(name, "one" if name == "old_disk_image" else "minority", generator.choice(ROLES),
                       generator.choice(FIRST_TRIGGERS), 0, True) for name in names]
    return Schedule(seed, generator.choice((3, 5)), (*steps, StaleQuorumStep(last_name)))


def generate_replacement_schedule(seed: int) -> Schedule:
    step = FaultStep("replace_in_turn", "all", random.Random(seed).choice(ROLES), "commit", 0, True)
    return Schedule(seed, (3, 5, 12, 31)[seed % 4], (step,))


def generate_short_step(generator: random.Random) -> FaultStep:
    name = generator.choice(SECOND_FAULTS)
    return FaultStep(name, generator.choice(FAULTS[name].scopes), generator.choice(ROLES),
                     generator.choice(FIRST_TRIGGERS), generator.choice((0, 3, 7)))


def generate_memory_schedule(seed: int) -> Schedule:
    generator = random.Random(seed)
    steps = tuple(generate_short_step(generator) for _ in range(5))
    return Schedule(seed, generator.choice((5, 6)), steps, workloads=MEMORY_WORKLOADS, max_priority=1,
                    cluster_options=ClusterOptions(thread_count=16, memory_limits_mib=(135,)))


def generate_concurrent_schedule(seed: int) -> Schedule:
    """Several jobs of unequal priorities share the nodes, which drain and fail."""
    generator = random.Random(seed)
    steps = (FaultStep("drain", "one", "committer", "commit", 1),
             FaultStep("kill", "one", "coordinator", "commit", 0, True),
             FaultStep("drain", generator.choice(("minority", "all")), generator.choice(ROLES), "commit"),
             generate_short_step(generator), generate_short_step(generator))
    return Schedule(seed, generator.choice((5, 8)), steps, max_priority=2, client_count=4,
                    worker_counts=(1, 1, 2, 3, 4, ALL_WORKERS), held_step=HeldPreemption(client_index=1))


def generate_rebuild_schedule(seed: int) -> Schedule:
    """Concurrent jobs go through rebuilds of etcd, whose first voter fails before all others have joined."""
    generator = random.Random(seed)
    steps = (FaultStep("power_loss", "all", "worker", "commit"),
             FaultStep(generator.choice(SECOND_FAULTS), "one", "rebuilder", "load", 0, True),
             FaultStep("drain", "minority", generator.choice(ROLES), "commit"),
             FaultStep("power_loss", "majority", "coordinator", generator.choice(FIRST_TRIGGERS)),
             generate_short_step(generator))
    return Schedule(seed, generator.choice((5, 8, 11)), steps, max_priority=2, client_count=4,
                    worker_counts=(1, 1, 2, 3, 4, ALL_WORKERS), trigger_timeout_seconds=30,
                    cluster_options=ClusterOptions(allows_zones=False))


def generate_unequal_schedule(seed: int) -> Schedule:
    generator = random.Random(seed)
    steps = (FaultStep("none", "one", "worker", "immediate", 0, True),
             FaultStep("kill", "one", generator.choice(ROLES), generator.choice(FIRST_TRIGGERS), 0, True),
             *(generate_short_step(generator) for _ in range(3)))
    limits_mib = tuple(generator.sample(UNEQUAL_LIMITS_MIB, len(UNEQUAL_LIMITS_MIB)))
    return Schedule(seed, len(limits_mib), steps, workloads=UNEQUAL_WORKLOADS, trigger_timeout_seconds=30,
                    cluster_options=ClusterOptions(generator.choice((1, 2)), limits_mib, writes_traces=True))


def generate_upgrade_schedule(seed: int) -> Schedule:
    generator = random.Random(seed)
    upgrade = FaultStep(generator.choice(("upgrade", "rolling_upgrade")), "all", generator.choice(ROLES),
                        generator.choice(("upload", "commit", "commit", "verification")))
    steps = (generate_short_step(generator), upgrade, generate_short_step(generator),
             FaultStep("none", "one", "worker", "immediate", 0, True))
    return Schedule(seed, generator.choice((3, 3, 5, 13)), steps,
                    cluster_options=ClusterOptions(allows_zones=False, runs_previous_release=True))
