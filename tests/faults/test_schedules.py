"""A short set of fault schedules. docs/testing.md shows how to run longer campaigns."""

import pytest
from earlier_releases import MISSING_BINARY_MESSAGE, PREVIOUS_BINARY

from .campaign import Campaign
from .injector.sandbox import find_missing_requirement
from .injector.schedule_names import NAMED_SCHEDULES

SEEDS = ("1", "11", "burst1", "phase1", "hash1", "memory1")
EXPECTED_POSTPONEMENT_COUNTS = {"reboot_overlap": 1, "tolerated_reboot_overlap": 1}
# Without these, the schedule has missed its purpose.
REQUIRED_COVERAGE = {
    "interrupted_output": ["epochs interrupted in output"],
    "hash1": ["epochs interrupted in step `hashing`"],
    "interrupted_batch": ["trigger round_batch"],  # A batch may end before the fault takes effect.
    "jumps_and_priorities": ["trigger jump"],
    "interrupted_renumbering": ["trigger renumbering", "trigger restoration"],
    "damaged_scratch": ["recoveries from damaged scratch files", "trigger stolen_task"],
}


@pytest.fixture(scope="module")
def campaign(tmp_path_factory):
    if requirement := find_missing_requirement():
        pytest.skip(requirement)
    return Campaign(tmp_path_factory.mktemp("campaign"))


@pytest.mark.parametrize("name", [*SEEDS, *NAMED_SCHEDULES])
def test_schedule_violates_no_guarantee(campaign, name):
    outcome = campaign.run_schedule(name)
    assert outcome.violations == []
    assert outcome.coverage["downloads"] > 0
    for counter_name in REQUIRED_COVERAGE.get(name, []):
        assert outcome.coverage[counter_name] > 0, outcome.coverage
    if name in NAMED_SCHEDULES:
        assert outcome.coverage["progress checks postponed"] == EXPECTED_POSTPONEMENT_COUNTS.get(name, 0)


@pytest.mark.skipif(not PREVIOUS_BINARY, reason=MISSING_BINARY_MESSAGE)
def test_upgrade_under_load_violates_no_guarantee(campaign):
    outcome = campaign.run_schedule("upgrade1")
    assert outcome.violations == []
    assert outcome.coverage["downloads"] > 0
