"""Schedules that interrupt the steps within a phase, such as jumps, closures and stolen tasks."""

import random

from .catalog import FAULTS
from .schedule import FaultStep, HeldKill, Schedule
from .testbed import ClusterOptions

# All of these end an epoch. Only the first two do so at once.
FAULT_NAMES = ("kill", "kill", "kill", "kill", "power_loss", "pause_node", "partition")
ROLES = ("committer", "coordinator", "worker")
JUMP_WORKLOAD = "counter --states 300000 --symbols 4 --depth 20000"
# Together they take both rules of a jump and both shortcuts of the search.
PHASE_WORKLOADS = (
    "counter --states 1000000 --symbols 4 --depth 20000",
    "mixed --states 1000000 --symbols 8 --depth 5000 --numbering hashed",
    "fibonacci --states 1500000 --symbols 1 --reduction 1",
    "ids --states 700000 --symbols 16 --numbering depth-first",
)
# Each trigger has the longest delay, in seconds, that usually stays within its step.
PHASE_TRIGGERS = (("jump", 0.3), ("jump", 0.3), ("reachability", 1), ("output", 0.1), ("verification", 0.4))
CLOSURE_WORKLOAD = "ids --states 8400000 --symbols 4 --reduction 4"
CLOSURE_TRIGGERS = (("closure", 0.6), ("commit", 0), ("sweep_split", 0.01), ("output", 0.5),
                    ("verification", 2))
# The second is deep.
SWEEP_WORKLOADS = (CLOSURE_WORKLOAD, "mixed --states 8400000 --symbols 4 --depth 3000")
SWEEP_TRIGGERS = (("sweep_split", 0), ("sweep_split", 0.01), ("sweep_split", 1), ("path_hash", 2))
RENUMBERED_WORKLOAD = "ids --states 4200000 --symbols 16 --reduction 1000 --numbering hashed"
LARGE_RENUMBERED_WORKLOAD = "ids --states 4200000 --symbols 20 --reduction 2 --numbering hashed"
RENUMBERING_TRIGGERS = (("row_shuffle", 0.05), ("renumbering", 0.1), ("index", 0), ("restoration", 0.3),
                        ("renumbering_check", 0.2))
CHECKPOINT_TRIGGERS = ((PHASE_WORKLOADS[1], ("index", "jump")),
                       (CLOSURE_WORKLOAD, ("late_closure", "sweep_split")),
                       (RENUMBERED_WORKLOAD, ("index", "restoration", "renumbering_check")))
TRACED_CLUSTER = ClusterOptions(writes_traces=True)
LARGE_TRACED_CLUSTER = ClusterOptions(memory_limits_mib=(4096,), writes_traces=True)
JUMP_SCHEDULE = Schedule(14, 3, (FaultStep("kill", "one", "committer", "jump"),) * 2,
                         workloads=(JUMP_WORKLOAD,), cluster_options=TRACED_CLUSTER, max_priority=2,
                         trigger_timeout_seconds=60)
RENUMBERING_SCHEDULE = Schedule(
    18, 3, tuple(FaultStep("kill", "one", "committer", trigger)
                 for trigger in ("renumbering", "restoration", "renumbering_check")),
    workloads=(RENUMBERED_WORKLOAD,), cluster_options=TRACED_CLUSTER, trigger_timeout_seconds=60)
OUTPUT_SCHEDULE = Schedule(
    15, 3, tuple(FaultStep(fault, "one", role, "output", delay_seconds=delay)
                 for fault, role, delay in (("kill", "committer", 0), ("kill", "worker", 0.02),
                                            ("power_loss", "committer", 0), ("kill", "committer", 0.05))),
    workloads=PHASE_WORKLOADS[-1:], cluster_options=TRACED_CLUSTER, trigger_timeout_seconds=60,
    held_step=HeldKill("writing rows"))
SPLIT_SCHEDULE = Schedule(
    16, 3, tuple(FaultStep(fault, "one", role, trigger, delay_seconds=delay)
                 for fault, role, trigger, delay in (("kill", "committer", "sweep_split", 0),
                                                     ("kill", "committer", "sweep_split", 0.2),
                                                     ("power_loss", "committer", "sweep_split", 1),
                                                     ("kill", "worker", "path_hash", 0))),
    workloads=(CLOSURE_WORKLOAD,), cluster_options=LARGE_TRACED_CLUSTER, trigger_timeout_seconds=60)
# This job switches from sweep rounds to index rounds.
SWITCH_SCHEDULE = Schedule(
    17, 3, (FaultStep("kill", "one", "worker", "path_hash"),
            FaultStep("kill", "one", "committer", "index_round"),
            FaultStep("kill", "one", "worker", "late_index_round")),
    workloads=("mixed --states 8400000 --symbols 4 --depth 3000 --seed 2",),
    cluster_options=LARGE_TRACED_CLUSTER, trigger_timeout_seconds=120)
SHARD_SCHEDULE = Schedule(
    28, 3, (FaultStep("kill", "one", "committer", "record_shuffle"),
            FaultStep("kill", "one", "worker", "label_numbering"),
            FaultStep("kill", "one", "committer", "grouping_check")),
    workloads=("ids --states 40000 --symbols 16 --reduction 2 --shard-layout target",),
    cluster_options=TRACED_CLUSTER, trigger_timeout_seconds=60)
WIDE_ID_SCHEDULE = Schedule(
    29, 3, (FaultStep("kill", "one", "committer", "jump"),
            FaultStep("kill", "one", "worker", "verification")),
    workloads=(JUMP_WORKLOAD,), cluster_options=TRACED_CLUSTER, trigger_timeout_seconds=60,
    submit_options=("--id-bits", "64"))


def generate_step(generator: random.Random, trigger: str, max_delay_seconds: float) -> FaultStep:
    name = generator.choice(FAULT_NAMES)
    return FaultStep(name, generator.choice(("one", *FAULTS[name].scopes)), generator.choice(ROLES), trigger,
                     0 if name in ("kill", "power_loss") else 6,
                     delay_seconds=generator.uniform(0, max_delay_seconds))


def generate_phase_schedule(seed: int) -> Schedule:
    generator = random.Random(seed)
    steps = tuple(generate_step(generator, *generator.choice(PHASE_TRIGGERS)) for _ in range(8))
    return Schedule(seed, generator.choice((3, 3, 4, 5)), steps, workloads=PHASE_WORKLOADS,
                    cluster_options=ClusterOptions(generator.choice((1, 1, 2)), writes_traces=True),
                    max_priority=generator.choice((0, 2)), trigger_timeout_seconds=30)


def generate_closure_schedule(seed: int) -> Schedule:
    generator = random.Random(seed)
    steps = (FaultStep("kill", "one", "committer", "closure"),
             FaultStep("kill", "one", "committer", "late_closure"),
             *(generate_step(generator, *trigger) for trigger in generator.sample(CLOSURE_TRIGGERS, 3)))
    return Schedule(seed, generator.choice((3, 4)), steps, workloads=(CLOSURE_WORKLOAD,),
                    cluster_options=LARGE_TRACED_CLUSTER, trigger_timeout_seconds=60,
                    held_step=HeldKill("solving a closure", skipped_report_count=1))


def generate_sweep_schedule(seed: int) -> Schedule:
    generator = random.Random(seed)
    steps = tuple(generate_step(generator, *generator.choice(SWEEP_TRIGGERS)) for _ in range(6))
    return Schedule(seed, generator.choice((3, 4)), steps, workloads=SWEEP_WORKLOADS,
                    cluster_options=LARGE_TRACED_CLUSTER, trigger_timeout_seconds=60)


def generate_renumbering_schedule(seed: int) -> Schedule:
    generator = random.Random(seed)
    steps = tuple(generate_step(generator, *trigger) for trigger in RENUMBERING_TRIGGERS * 2)
    return Schedule(seed, generator.choice((3, 4, 5)), steps,
                    workloads=(RENUMBERED_WORKLOAD, LARGE_RENUMBERED_WORKLOAD),
                    cluster_options=ClusterOptions(generator.choice((1, 2)), writes_traces=True),
                    max_priority=generator.choice((0, 2)), trigger_timeout_seconds=60)


def generate_stealing_schedule(seed: int) -> Schedule:
    """Some faults hit a node that steals from a slow one. The others may also hit the victim."""
    generator = random.Random(seed)
    steps: list[FaultStep] = []
    for phase in ("output", "verification") * 2:
        thief_step = FaultStep("kill", "one", generator.choice(ROLES), "stolen_task")
        steps += [FaultStep("slow", "one", generator.choice(ROLES), phase, second_step=thief_step),
                  generate_step(generator, "stolen_task", 0.01)]
    return Schedule(seed, generator.choice((4, 5)), tuple(steps), workloads=PHASE_WORKLOADS,
                    cluster_options=ClusterOptions(generator.choice((1, 2)), writes_traces=True),
                    trigger_timeout_seconds=30)


def generate_checkpoint_schedule(seed: int) -> Schedule:
    generator = random.Random(seed)
    workload, triggers = CHECKPOINT_TRIGGERS[seed % len(CHECKPOINT_TRIGGERS)]
    steps = tuple(FaultStep("lost_checkpoints", "all", "worker", trigger, 0, True,
                            delay_seconds=generator.uniform(0, 0.1))
                  for trigger in (*triggers, "output", "verification"))
    return Schedule(seed, generator.choice((3, 4)), steps, workloads=(workload,),
                    cluster_options=LARGE_TRACED_CLUSTER, trigger_timeout_seconds=60)


def generate_frequent_schedule(seed: int) -> Schedule:
    """Jobs must complete although kills come faster than their longest steps end."""
    generator = random.Random(seed)
    workloads = (SWEEP_WORKLOADS[1], LARGE_RENUMBERED_WORKLOAD, PHASE_WORKLOADS[1], CLOSURE_WORKLOAD)
    return Schedule(seed, generator.choice((4, 5)),
                    (FaultStep("rolling_kills", "all", generator.choice(ROLES), "load", 60, True),),
                    workloads=(workloads[seed % len(workloads)],), cluster_options=LARGE_TRACED_CLUSTER)
