"""A short set of fault schedules. docs/testing.md shows how to run longer campaigns."""

import pytest

from .campaign import Campaign
from .injector.sandbox import find_missing_requirement
from .injector.schedule_names import NAMED_SCHEDULES

SEEDS = ("1", "11", "burst1")
EXPECTED_POSTPONEMENT_COUNTS = {"reboot_overlap": 1}


@pytest.fixture(scope="module")
def campaign(tmp_path_factory):
    if requirement := find_missing_requirement():
        pytest.skip(requirement)
    return Campaign(tmp_path_factory.mktemp("campaign"))


@pytest.mark.parametrize("name", [*NAMED_SCHEDULES, *SEEDS])
def test_schedule_violates_no_guarantee(campaign, name):
    outcome = campaign.run_schedule(name)
    assert outcome.violations == []
    assert outcome.coverage["downloads"] > 0
    if name in NAMED_SCHEDULES:
        assert outcome.coverage["progress checks postponed"] == EXPECTED_POSTPONEMENT_COUNTS.get(name, 0)
