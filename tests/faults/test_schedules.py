"""A short set of fault schedules. docs/design/testing.md shows how to run longer campaigns."""

import pytest
from support.earlier_releases import MISSING_BINARY_MESSAGE, PREVIOUS_BINARY

from .campaign import Campaign
from .clients.workloads import DEFAULT_WORKLOADS
from .injector.sandbox import find_missing_requirement
from .injector.schedule_names import GENERATORS_BY_PREFIX, NAMED_SCHEDULES, get_schedule, split_schedule_name

# The longest come first.
SEEDS = ("unequal1", "checkpoint3", "frequent2", "zone1", "tenth1", "adjacent1", "spill6", "renumber4",
         "relay5", "steal2", "sweep2", "phase1", "closure1", "burst1", "long6", "disk1", "memory1", "1", "11",
         "replace1", "concurrent1", "rebuild104", "cutoff1", "racks1")
# Their progress checks take most of the limit if the host of a virtual machine steals processor time, which
# it does while all cores are busy.
LOW_LOAD_SEEDS = ("unequal1", "frequent2")
UPGRADE_SEED = "upgrade1"
MAX_LIGHT_NODE_COUNT = 7
EXPECTED_POSTPONEMENT_COUNTS = {"reboot_overlap": 1, "tolerated_reboot_overlap": 1}
# Without these, the schedule has missed its purpose.
REQUIRED_COVERAGE = {
    "interrupted_output": ["epochs interrupted in output"],
    "closure1": ["epochs interrupted in step `solving a closure`"],
    "interrupted_split": ["trigger sweep_split", "trigger path_hash"],  # A step may end before its fault.
    "interrupted_switch": ["trigger path_hash", "trigger index_round", "trigger late_index_round"],
    "jumps_and_priorities": ["trigger jump"],
    "interrupted_renumbering": ["trigger renumbering", "trigger restoration"],
    "damaged_scratch": ["recoveries from damaged scratch files", "trigger stolen_task"],
    "interrupted_grouping": ["jobs of shard files", "trigger record_shuffle"],
    "wide_ids": ["jobs with 64-bit IDs", "trigger jump"],
    "unequal1": ["workers of epochs with unequal shares"],
    "spill6": ["scratch files"],
    "memory1": ["recoveries for lack of memory"],
    "concurrent1": ["lists with concurrent jobs", "recoveries after preemption"],
    "rebuild104": ["rebuilds"],
    "cutoff1": ["rebuilds"],
    "checkpoint3": ["jobs recomputed"],
}


def mark_schedule(name):
    """A small cluster of single threads with small jobs mostly waits."""
    schedule = get_schedule(name)
    is_light = (schedule.workloads == DEFAULT_WORKLOADS and schedule.node_count <= MAX_LIGHT_NODE_COUNT
                and schedule.cluster_options.thread_count == 1 and schedule.client_count == 2)
    marks = [] if is_light else [pytest.mark.compute_bound]
    return pytest.param(name, marks=[*marks, pytest.mark.needs_low_load] if name in LOW_LOAD_SEEDS else marks)


@pytest.fixture(scope="module")
def campaign(tmp_path_factory, run_directory):
    if requirement := find_missing_requirement():
        pytest.skip(requirement)
    return Campaign(tmp_path_factory.mktemp("campaign"), input_directory=run_directory / "schedule-inputs")


@pytest.mark.parametrize("name", map(mark_schedule, (*SEEDS, *NAMED_SCHEDULES)))
def test_schedule_violates_no_guarantee(campaign, name):
    outcome = campaign.run_schedule(name)
    assert outcome.violations == [], "\n".join(map(str, outcome.violations))
    assert outcome.coverage["downloads"] > 0
    for counter_name in REQUIRED_COVERAGE.get(name, []):
        assert outcome.coverage[counter_name] > 0, outcome.coverage
    if name in NAMED_SCHEDULES:
        assert outcome.coverage["progress checks postponed"] == EXPECTED_POSTPONEMENT_COUNTS.get(name, 0)


def test_every_kind_of_schedule_has_a_seed():
    assert {split_schedule_name(name)[0] for name in (*SEEDS, UPGRADE_SEED)} == set(GENERATORS_BY_PREFIX)


@pytest.mark.skipif(not PREVIOUS_BINARY, reason=MISSING_BINARY_MESSAGE)
@pytest.mark.parametrize("name", [mark_schedule(UPGRADE_SEED)])
def test_upgrade_under_load_violates_no_guarantee(campaign, name):
    outcome = campaign.run_schedule(name)
    assert outcome.violations == []
    assert outcome.coverage["downloads"] > 0
