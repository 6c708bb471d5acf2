"""Schedules for nodes of unequal size, whose jobs keep their rows and their edge index in scratch files."""

import random

from .catalog import FAULTS
from .schedule import ROLES, FaultStep, Schedule
from .testbed import ClusterOptions

# Their rows are incompressible, so the index outweighs the memory that admission demands.
SPILL_WORKLOADS = (
    "layered --states 250000 --symbols 96 --depth 300",
    "sink --states 250000 --symbols 96",
)
SPILL_FAULTS = ("corrupt_scratch", "corrupt_index", "truncated_scratch", "full_disk", "low_disk", "kill",
                "power_loss")
SPILL_TRIGGERS = ("load", "spilled_rows", "spilled_runs", "spilled_index", "rounds", "tenth_round", "output")
MEMORY_LIMITS_MIB = (175, 150, 160)
SCRATCH_SCHEDULE = Schedule(
    17, 3, (FaultStep("kill", "one", "committer", "spilled_index"),
            FaultStep("corrupt_index", "all", "worker", "tenth_round"),
            FaultStep("kill", "one", "committer", "stolen_task"),
            FaultStep("full_disk", "one", "committer", "spilled_runs", 3)),
    workloads=SPILL_WORKLOADS[:1], trigger_timeout_seconds=60,
    cluster_options=ClusterOptions(memory_limits_mib=MEMORY_LIMITS_MIB, writes_traces=True))


def generate_step(generator: random.Random) -> FaultStep:
    name = generator.choice(SPILL_FAULTS)
    trigger = "tenth_round" if name == "corrupt_index" else generator.choice(SPILL_TRIGGERS)
    return FaultStep(name, generator.choice(FAULTS[name].scopes), generator.choice(ROLES), trigger,
                     5 if name.endswith("_disk") else 0, delay_seconds=generator.uniform(0, 0.1))


def generate_spill_schedule(seed: int) -> Schedule:
    generator = random.Random(seed)
    steps = tuple(generate_step(generator) for _ in range(8))
    options = ClusterOptions(generator.choice((1, 2)), MEMORY_LIMITS_MIB, writes_traces=True)
    return Schedule(seed, generator.choice((3, 4)), steps, workloads=SPILL_WORKLOADS, cluster_options=options,
                    max_priority=generator.choice((0, 1)), trigger_timeout_seconds=30)
