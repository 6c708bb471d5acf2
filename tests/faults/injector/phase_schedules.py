"""Schedules that interrupt the steps within a phase: jumps, hash rounds and the search's shortcuts."""

import random

from .catalog import FAULTS
from .schedule import FaultStep, Schedule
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
HASH_WORKLOAD = "ids --states 8400000 --symbols 4 --reduction 4"
HASH_TRIGGERS = (("rounds", 0.6), ("commit", 0), ("jump", 2), ("output", 0.5), ("verification", 2))
OUTPUT_SCHEDULE = Schedule(
    15, 3, tuple(FaultStep(fault, "one", role, "output", delay_seconds=delay)
                 for fault, role, delay in (("kill", "committer", 0), ("kill", "worker", 0.02),
                                            ("power_loss", "committer", 0), ("kill", "committer", 0.05))),
    workloads=PHASE_WORKLOADS[-1:], cluster_options=ClusterOptions(writes_traces=True),
    trigger_timeout_seconds=60)
BATCH_SCHEDULE = Schedule(
    16, 3, tuple(FaultStep(fault, "one", role, "batch", delay_seconds=delay)
                 for fault, role, delay in (("kill", "committer", 0), ("kill", "worker", 0.5),
                                            ("power_loss", "committer", 1))),
    workloads=("layered --states 8400000 --symbols 2 --depth 5000",),
    cluster_options=ClusterOptions(memory_mib=4096, writes_traces=True),
    trigger_timeout_seconds=60)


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


def generate_hash_schedule(seed: int) -> Schedule:
    generator = random.Random(seed)
    steps = (FaultStep("kill", "one", "committer", "rounds", delay_seconds=generator.uniform(0, 0.2)),
             FaultStep("kill", "one", "committer", "first_hash_pass"),
             *(generate_step(generator, *trigger) for trigger in generator.sample(HASH_TRIGGERS, 3)))
    return Schedule(seed, generator.choice((3, 4)), steps, workloads=(HASH_WORKLOAD,),
                    cluster_options=ClusterOptions(memory_mib=4096, writes_traces=True),
                    trigger_timeout_seconds=60)
