"""A short set of fault schedules. docs/testing.md shows how to run longer campaigns."""

import itertools

import pytest
from earlier_releases import MISSING_BINARY_MESSAGE, PREVIOUS_BINARY

from .campaign import Campaign
from .injector.sandbox import find_missing_requirement
from .injector.schedule_names import GENERATORS_BY_PREFIX, NAMED_SCHEDULES, split_schedule_name

# The longest come first.
SEEDS = ("unequal1", "checkpoint3", "frequent2", "zone1", "tenth1", "adjacent1", "spill6", "renumber4",
         "relay5", "steal2", "batch2", "phase1", "hash1", "burst1", "long6", "disk1", "memory1", "1", "11")
UPGRADE_SEED = "upgrade1"
# Most named schedules mainly wait. They alternate with the seeds, so that fewer large jobs run at once.
SCHEDULE_NAMES = [name for pair in itertools.zip_longest(SEEDS, NAMED_SCHEDULES) for name in pair if name]
EXPECTED_POSTPONEMENT_COUNTS = {"reboot_overlap": 1, "tolerated_reboot_overlap": 1}
# Without these, the schedule has missed its purpose.
REQUIRED_COVERAGE = {
    "interrupted_output": ["epochs interrupted in output"],
    "hash1": ["epochs interrupted in step `hashing`"],
    "interrupted_batch": ["trigger round_batch"],  # A batch may end before the fault takes effect.
    "jumps_and_priorities": ["trigger jump"],
    "interrupted_renumbering": ["trigger renumbering", "trigger restoration"],
    "damaged_scratch": ["recoveries from damaged scratch files", "trigger stolen_task"],
    "unequal1": ["workers of epochs with unequal shares"],
    "spill6": ["scratch files"],
    "memory1": ["recoveries for lack of memory"],
    "checkpoint3": ["jobs recomputed"],
}
# Open bugs that show in some runs of a schedule: the rules that each violates, and its description.
KNOWN_VIOLATIONS = {
    "frequent2": ({"stall", "minority_progress"}, "on busy cores, recoveries fill the time between kills"),
    "unequal1": ({"stall", "minority_progress"},
                 "on busy cores, the thousands of exchanges of a deep job take minutes"),
}


@pytest.fixture(scope="module")
def campaign(tmp_path_factory):
    if requirement := find_missing_requirement():
        pytest.skip(requirement)
    return Campaign(tmp_path_factory.mktemp("campaign"))


@pytest.mark.parametrize("name", SCHEDULE_NAMES)
def test_schedule_violates_no_guarantee(campaign, name):
    outcome = campaign.run_schedule(name)
    known_rules, known_bug = KNOWN_VIOLATIONS.get(name, (set(), ""))
    assert [violation for violation in outcome.violations if violation.rule not in known_rules] == []
    assert outcome.coverage["downloads"] > 0
    for counter_name in REQUIRED_COVERAGE.get(name, []):
        assert outcome.coverage[counter_name] > 0, outcome.coverage
    if name in NAMED_SCHEDULES:
        assert outcome.coverage["progress checks postponed"] == EXPECTED_POSTPONEMENT_COUNTS.get(name, 0)
    if outcome.violations:
        pytest.xfail(f"{known_bug}: {outcome.violations[0]}")


def test_every_kind_of_schedule_has_a_seed():
    assert {split_schedule_name(name)[0] for name in (*SEEDS, UPGRADE_SEED)} == set(GENERATORS_BY_PREFIX)


@pytest.mark.skipif(not PREVIOUS_BINARY, reason=MISSING_BINARY_MESSAGE)
def test_upgrade_under_load_violates_no_guarantee(campaign):
    outcome = campaign.run_schedule(UPGRADE_SEED)
    assert outcome.violations == []
    assert outcome.coverage["downloads"] > 0
