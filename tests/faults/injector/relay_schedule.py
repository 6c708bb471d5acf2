"""Schedules for clusters with many non-voters, which serve the job clients while faults hit their relays."""

import random

from .catalog import TOLERATED_SCOPES
from .schedule import FIRST_TRIGGERS, SECOND_FAULTS, FaultStep, Schedule

NODE_COUNTS = (15, 15, 18, 21, 24)
STEP_COUNT = 4
TRIGGERS = (*FIRST_TRIGGERS, *("upload", "download") * 3)
# The longest duration exceeds the five failure timeouts after which a voter is replaced.
FAULT_SECONDS = (0, 1, 3, 7, 7, 26)
VOTER_SCOPES = ("one", "zone_voters", "zone_voters", "voter_majority", "all_voters")
# Each entry has faults, the scopes that they may have, and the roles of their first node.
FAULT_GROUPS = (
    (("kill", "power_loss", "pause", "pause_node", "pause_etcd", "kill_etcd"), VOTER_SCOPES, ("voter",)),
    (("kill", "pause_node", "pause_etcd"), VOTER_SCOPES, ("voter",)),
    (("partition", "drop_outgoing", "drop_incoming"), (*VOTER_SCOPES, "minority"), ("voter",)),
    (("relay_partition", "drop_relay_requests", "drop_relay_replies"), VOTER_SCOPES, ("voter",)),
    (("broken_voter_link", "single_voter_link", "no_voter_link", "blocked_relay_port"), ("one",),
     ("non_voter", "coordinator")),
    (("kill", "power_loss"), ("all",), ("voter",)),
)
# The first coordinator is usually a voter, and its successor is not.
COORDINATOR_RESTART = FaultStep("kill", "one", "coordinator", "immediate", 0, True)


def generate_relay_step(generator: random.Random) -> FaultStep:
    name, scope, role = (generator.choice(options) for options in generator.choice(FAULT_GROUPS))
    is_tolerated = scope in (*TOLERATED_SCOPES, "zone_voters")
    requires_progress = is_tolerated and generator.random() < 0.7
    second_step = None
    if is_tolerated and not requires_progress:
        second_step = FaultStep(generator.choice(SECOND_FAULTS), "one", "non_voter", "recovery",
                                generator.choice((0, 1, 5)))
    return FaultStep(name, scope, role, generator.choice(TRIGGERS), generator.choice(FAULT_SECONDS),
                     requires_progress, second_step)


def generate_relay_schedule(seed: int) -> Schedule:
    generator = random.Random(seed)
    steps = [COORDINATOR_RESTART] if generator.random() < 0.7 else []
    steps += [generate_relay_step(generator) for _ in range(STEP_COUNT)]
    return Schedule(seed, generator.choice(NODE_COUNTS), tuple(steps), clients_use_voters=False)
