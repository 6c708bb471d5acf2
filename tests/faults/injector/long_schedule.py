"""Schedules with larger jobs, nodes with several threads, and faults of single connections."""

import random

from .catalog import FAULTS, TOLERATED_SCOPES
from .schedule import FIRST_TRIGGERS, ROLES, FaultStep, Schedule
from .testbed import ClusterOptions

NODE_COUNTS = (3, 3, 4, 5)
THREAD_COUNTS = (2, 2, 3)
STEP_COUNT = 6
TRIGGERS = (*FIRST_TRIGGERS, "reachability", "reachability", "commit", "verification")
FAULT_NAMES = ("kill", "kill", "power_loss", "pause_node", "partition", "broken_link", "connection_resets",
               "connection_resets", "drop_client_replies")
# All but `ids` have a scrambled numbering, so their reachability needs the search.
WORKLOADS = (
    "layered --states 200000 --symbols 4 --depth 10000",
    "ids --states 500000 --symbols 16 --reduction 1.5",
    "cycle --states 400000 --symbols 2",
    "sink --states 400000 --symbols 8 --reduction 1.5",
    "literal --states 300000 --symbols 4 --depth 20000",
)


def generate_long_step(generator: random.Random) -> FaultStep:
    name = generator.choice(FAULT_NAMES)
    scope = generator.choice(FAULTS[name].scopes)
    return FaultStep(name, scope, generator.choice(ROLES), generator.choice(TRIGGERS),
                     generator.choice((1, 3, 7)), scope in TOLERATED_SCOPES and generator.random() < 0.3)


def generate_long_schedule(seed: int) -> Schedule:
    generator = random.Random(seed)
    steps = tuple(generate_long_step(generator) for _ in range(STEP_COUNT))
    return Schedule(seed, generator.choice(NODE_COUNTS), steps, workloads=WORKLOADS,
                    cluster_options=ClusterOptions(thread_count=generator.choice(THREAD_COUNTS)))
