"""Fault schedules. A seed determines the schedule and the clients' choices, but not the processes' timing."""

import random
from dataclasses import dataclass

from ..clients.job_client import DEFAULT_WORKER_COUNTS
from ..clients.workloads import DEFAULT_WORKLOADS
from .catalog import DISK_CHANGES, FAULTS, TOLERATED_SCOPES
from .log_watcher import ENGINE_PHASES
from .testbed import ClusterOptions

NODE_COUNTS = (3, 3, 3, 3, 4, 4, 5, 5, 5, 5, 6, 7, 7, 12)
ROLES = ("coordinator", "committer", "voter", "worker")
SECOND_FAULTS = ("kill", "power_loss", "pause", "partition")
FIRST_TRIGGERS = ("upload", "queue", "load", *ENGINE_PHASES, "commit", "completion", "download", "commit",
                  "commit")
STEP_COUNT = 3
BURST_FAULTS = ("power_loss", "power_loss", *SECOND_FAULTS, "kill_etcd", "pause_etcd", "full_disk")
BURST_LENGTH = 12


@dataclass(frozen=True)
class FaultStep:
    fault: str
    scope: str
    role: str  # Of the first affected node.
    trigger: str
    seconds: float = 0
    requires_progress: bool = False  # The fault also lasts until a new job has been accepted and completed.
    second_step: "FaultStep | None" = None  # Runs while this fault lasts, on other nodes if there are any.
    rebuild_seconds: float = 0  # The progress check begins this late, because etcd must first be rebuilt.
    delay_seconds: float = 0  # From the trigger to the fault.


@dataclass(frozen=True)
class StaleQuorumStep:
    """A minority misses writes, and after a full shutdown starts with a node that has lost them too."""

    disk_change: str


@dataclass(frozen=True)
class GrowthStep:
    """The cluster grows until its first nodes are a minority. After a full shutdown those start first, with
    empty disks or those from before the growth."""

    disk_change: str


@dataclass(frozen=True)
class HeldKill:
    """Kills the committer of a job that a pause point holds. Unlike a FaultStep, it cannot miss the job's
    step, but the committer has no messages in flight."""

    step_name: str  # As the job's status has it.
    skipped_report_count: int = 0  # The first report of a step precedes all its operations.


@dataclass(frozen=True)
class HeldPreemption:
    """The first job of one client starts before all others, and is held until one of them preempts it."""

    client_index: int
    timeout_seconds: float = 60  # With some seeds, no job has a higher priority.


@dataclass(frozen=True)
class Schedule:
    seed: int
    node_count: int
    steps: tuple[FaultStep | StaleQuorumStep | GrowthStep, ...]
    starts_jobs_during_repair: bool = False  # Otherwise no job starts while the schedule awaits redundancy.
    waits_for_cluster: bool = True  # Otherwise the clients start together with the nodes.
    clients_use_voters: bool = True  # Otherwise only the observers do.
    workloads: tuple[str, ...] = DEFAULT_WORKLOADS
    cluster_options: ClusterOptions = ClusterOptions()
    max_priority: int = 0  # Each job gets a random priority up to this one.
    trigger_timeout_seconds: float = 8  # Then the fault starts without its trigger.
    client_count: int = 2  # Each has one job at a time.
    worker_counts: tuple[int, ...] = DEFAULT_WORKER_COUNTS  # Each job asks for a random one of them.
    submit_options: tuple[str, ...] = ()
    held_step: HeldKill | HeldPreemption | None = None  # Precedes the steps.


def generate_step(generator: random.Random) -> FaultStep | StaleQuorumStep:
    if generator.random() < 0.06:
        return StaleQuorumStep(generator.choice(list(DISK_CHANGES)))
    [name] = generator.choices(list(FAULTS), [fault.weight for fault in FAULTS.values()])
    scope = generator.choice(FAULTS[name].scopes)
    trigger = generator.choice(FIRST_TRIGGERS)
    requires_progress = scope in TOLERATED_SCOPES and generator.random() < 0.5
    second_step = None
    if scope in TOLERATED_SCOPES and not requires_progress and generator.random() < 0.6:
        second_step = FaultStep(generator.choice(SECOND_FAULTS), "one", generator.choice(ROLES), "recovery",
                                generator.choice((0, 1, 5)))
    return FaultStep(name, scope, generator.choice(ROLES), trigger, generator.choice((0, 1, 3, 7)),
                     requires_progress, second_step)


def generate_schedule(seed: int) -> Schedule:
    generator = random.Random(seed)
    return Schedule(seed, generator.choice(NODE_COUNTS),
                    tuple(generate_step(generator) for _ in range(STEP_COUNT)))


def generate_burst(seed: int) -> Schedule:
    """One fault that destroys data, then short faults that leave no time to finish any recovery."""
    generator = random.Random(seed)
    names = [generator.choice([name for name, fault in FAULTS.items() if fault.destroys_data]),
             *generator.choices(BURST_FAULTS, k=BURST_LENGTH)]
    steps = []
    for name in names:
        scope, role = generator.choice(("one", *FAULTS[name].scopes)), generator.choice(ROLES)
        steps += [FaultStep(name, scope, role, "immediate", generator.choice((0, 0, 0.5, 2))),
                  FaultStep("none", scope, role, "immediate", generator.uniform(0, 3))]
    return Schedule(seed, generator.choice(NODE_COUNTS), tuple(steps))
