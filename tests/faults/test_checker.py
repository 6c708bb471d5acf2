"""The checker accepts a correct history, and rejects each kind of incorrect one by the right rule."""

import pytest

from .checker import check_history
from .history import History

FIELDS = {"digest": "00000000000000aa", "numbering_digest": "00000000000000bb", "version": "2"}
FILES = {"result.dfa": "hash of the result", "result.map": "hash of the state map"}
PART_FILES = {"part.dfa": "hash of a part"}


def make_status(state, committed_round=9, **fields):
    return {"name": "job", "job_id": 1, "state": state, "reason": None, "attempt": 1, "recovery_count": 0,
            "recoveries": [], "committed_round": committed_round, "phase": "rounds", "priority": 0, **FIELDS,
            **fields}


def make_reply(command, start_time, output=None, **fields):
    return {"type": "reply",
            "reply": {"client": "client", "command": command, "job": None if command == "jobs" else "job",
                      "start_time": start_time, "end_time": start_time + 1, "exit_code": 0, "output": output,
                      **fields}}


def make_recovered_status(resumed_from_round, recovery_count=1, attempt=1):
    return make_status("running", attempt=attempt, recovery_count=recovery_count,
                       recoveries=[{"resumed_from_round": resumed_from_round}])


def make_overtaking_events(priority):
    """Another job is submitted later, starts while the first is queued, and is deleted."""
    status = make_status("running", name="other", priority=priority)
    return [{"type": "job", "time": 12, "job": "other", "expected": {"fields": {}, "downloads": [{}]}},
            make_reply("submit", 12, status, job="other"), make_reply("delete", 18, job="other"),
            make_reply("jobs", 16, [make_status("queued", 0, phase=None), status])]


def make_third_job_events(end_time):
    """It runs before the events of make_overtaking_events, and is deleted at `end_time`."""
    return [{"type": "job", "time": 6, "job": "third", "expected": {"fields": {}, "downloads": [{}]}},
            make_reply("submit", 6, make_status("running", name="third"), job="third"),
            make_reply("delete", end_time, job="third")]


def make_busy_events(*statuses):
    """Another job shows each of `statuses` for 20 s, in which the cluster has to work."""
    return [{"type": "job", "time": 90, "job": "other", "expected": {"fields": {}, "downloads": [{}]}},
            *(make_reply("status", 100 + 20 * index, status, job="other")
              for index, status in enumerate(statuses)),
            {"type": "busy", "start_time": 100, "time": 100 + 20 * len(statuses)},
            make_reply("delete", 1000, job="other")]


UPGRADE = {"type": "upgraded", "time": 22}
CREATION = make_reply("create", 7, {"job_id": 1})
CHECKPOINT_LOSS = {"type": "checkpoints_lost", "time": 22}
POSTPONEMENT = {"type": "progress_postponed", "time": 2}
PROGRESS_CHECK = {"type": "progress", "start_time": 5, "time": 45}
CORRECT_EVENTS = [
    {"type": "job", "time": 5, "job": "job",
     "expected": {"fields": FIELDS, "downloads": [FILES, PART_FILES]}},
    make_reply("submit", 10, make_status("queued", 0)),
    make_reply("jobs", 20, [make_status("running", 5)]),
    make_reply("wait", 30, make_status("complete")),
    {"type": "healed", "time": 35},
    make_reply("download", 40, files=FILES),
]

ALLOWED_EVENTS = {
    "nothing": [],
    "concurrent_lower_round": [make_reply("status", 20.5, make_status("running", 4))],
    "slow_stale_reply": [make_reply("status", 15, make_status("running", 1), end_time=50)],
    "absent_during_submit": [make_reply("jobs", 10.5, [])],
    "absent_after_unconfirmed_delete": [make_reply("delete", 50, exit_code=1), make_reply("jobs", 60, [])],
    "failed_download_without_files": [make_reply("download", 25, exit_code=1)],
    "part_download": [make_reply("download", 50, files=PART_FILES)],
    "download_during_delete": [make_reply("delete", 50), make_reply("download", 50.5, files=FILES)],
    "stall_with_reason": [make_reply("status", 25, make_status("stalled", reason="no quorum"))],
    "recovery_from_committed_round": [make_reply("status", 25, make_recovered_status(9))],
    "progress": [PROGRESS_CHECK],
    "postponed_progress": [POSTPONEMENT, PROGRESS_CHECK],
    "long_job": make_busy_events(make_status("running", 1), make_status("running", 2),
                                 make_status("running", 2, step={"name": "jump"}),
                                 make_status("running", 2, phase="output")),
    "token_refused": [make_reply("wrong_token_delete", 25, exit_code=1)],
    "read_only_delete_of_absent_job": [make_reply("read_only_token_delete", 2, {"existed": False})],
    "new_attempt_after_checkpoint_loss": [CHECKPOINT_LOSS,
                                          make_reply("status", 25, make_status("running", 0, attempt=2))],
    "other_input_refused": [make_reply("submit_other_input", 25, exit_code=2)],
    "stale_job_replaced": [make_reply("upload_stale_part", 5), CREATION,
                           make_reply("status", 7.5, make_status("uploading", 0, job_id=2)),
                           make_reply("upload_stale_part", 8.5, exit_code=2)],
    "unreachable_data": [make_reply("status", 50, make_status("complete", data_status="unreachable"))],
    "memory_at_the_limit": [{"type": "peak_memory", "node": 1, "peak_mib": 200, "limit_mib": 200}],
    "other_job_beside_a_third": make_overtaking_events(priority=0) + make_third_job_events(end_time=15),
    "urgent_job_first": make_overtaking_events(priority=1),
    "new_attempt_after_upgrade": [UPGRADE, make_reply("status", 25, make_status("running", 0, attempt=2))],
    "recovery_corrected_after_upgrade": [UPGRADE, make_reply("status", 23, make_recovered_status(9)),
                                         make_reply("status", 25, make_recovered_status(0, attempt=2))],
    **{f"numbering_of_version_{version}":
       [UPGRADE, make_reply("status", 50, make_status("complete", numbering_digest="0", version=version))]
       for version in (None, "1")},
    "upload_refused_during_upgrade": [UPGRADE, make_reply("upload", 5, exit_code=2)],
}

FORBIDDEN_EVENTS = [
    ("result_fields", [make_reply("status", 50, make_status("complete", digest="0"))]),
    ("result_fields", [make_reply("status", 50, make_status("complete", numbering_digest="0"))]),
    ("download_bytes", [make_reply("download", 50, files={**FILES, "result.dfa": "other hash"})]),
    ("download_bytes", [make_reply("download", 50, files={})]),
    ("download_bytes", [make_reply("download", 50, files={"part.dfa": "other hash"})]),
    ("download_bytes", [make_reply("download", 50, exit_code=1, files={"result.dfa": "hash of a prefix"})]),
    ("job_retained", [make_reply("jobs", 25, [])]),
    ("job_retained", [make_reply("wait", 25, exit_code=2, error="dfamin: job job does not exist")]),
    ("job_retained", [make_reply("status", 15, make_status("uploading", 0))]),
    ("job_retained", [make_reply("status", 25, make_status("running", job_id=2))]),
    ("deletion_final", [make_reply("delete", 50), make_reply("status", 60, make_status("complete"))]),
    ("deletion_final", [make_reply("delete", 50), make_reply("status", 60, make_status("uploading", 0))]),
    ("deletion_final", [make_reply("delete", 50), make_reply("download", 60, files=FILES)]),
    ("committed_round", [make_reply("status", 25, make_status("running", 4), client="other")]),
    ("resumed_round", [make_reply("status", 25, make_recovered_status(4))]),
    ("resumed_round", [make_reply("status", 25, make_recovered_status(4, recovery_count=100))]),
    ("resumed_round", [UPGRADE, make_reply("status", 23, make_recovered_status(9)),
                       make_reply("status", 25, make_recovered_status(0))]),
    ("end_final", [make_reply("status", 35, make_status("running"))]),
    ("end_final", [make_reply("cancel", 35, make_status("cancelled"))]),
    ("early_download", [make_reply("download", 15, files=FILES)]),
    ("no_failure", [make_reply("status", 25, make_status("running", attempt=2))]),
    ("no_failure", [make_reply("status", 25, make_status("failed"))]),
    ("no_failure", [make_reply("status", 25, make_status("cancelled"))]),
    ("stall_reason", [make_reply("status", 25, make_status("stalled"))]),
    ("minority_progress", [{"type": "progress", "start_time": 15, "time": 45}]),
    ("minority_progress", [{"type": "progress", "start_time": 5, "time": 25}]),
    ("postponement", [POSTPONEMENT, POSTPONEMENT, PROGRESS_CHECK]),
    ("postponement", [PROGRESS_CHECK, {**POSTPONEMENT, "time": 50}]),
    ("stall", [{"type": "busy", "start_time": 5, "time": 65}]),
    ("stall", make_busy_events(make_status("running"), make_status("stalled", reason="no memory"))),
    ("stall", make_busy_events(make_status("uploading", phase=None), make_status("queued", phase=None))),
    ("stall", make_busy_events(*[make_status("running", phase="load"), make_status("running")] * 2)),
    ("authorization", [make_reply("read_only_token_delete", 25, {"existed": True})]),
    ("authorization", [make_reply("wrong_token_delete", 2, {"existed": False})]),
    ("authorization", [make_reply("wrong_token_status", 25, make_status("running"), exit_code=1)]),
    ("no_failure", [CHECKPOINT_LOSS, make_reply("status", 25, make_status("running", attempt=3))]),
    ("no_failure", [{**CHECKPOINT_LOSS, "time": 2},
                    make_reply("status", 25, make_status("running", attempt=2))]),
    ("completion", [{"type": "healed", "time": 45}]),
    ("timeout", [{"type": "timeout", "time": 45, "condition": "all nodes are healthy"}]),
    ("exit_code", [{"type": "node_exit", "node": 1, "exit_code": -11}]),
    ("exit_code", [make_reply("wait", 25, exit_code=-6)]),
    ("exit_code", [make_reply("wait", 25, exit_code=None)]),
    ("exit_code", [make_reply("upload", 5, exit_code=2)]),
    ("exit_code", [UPGRADE, make_reply("upload", 25, exit_code=2)]),
    ("input_identity", [make_reply("submit_other_input", 25, make_status("running"))]),
    ("input_identity", [make_reply("submit_unidentified", 8)]),
    ("input_identity", [CREATION, make_reply("upload_stale_part", 8.5)]),
    ("job_retained", [make_reply("create", 7, {"job_id": 2})]),
    ("job_retained", [CREATION, make_reply("jobs", 8.5, [])]),
    ("job_retained", [CREATION, make_reply("status", 8.5, make_status("uploading", 0, job_id=2))]),
    ("exit_code", [make_reply("create", 5, exit_code=2)]),
    ("data_status", [make_reply("status", 50, make_status("complete", data_status="lost"))]),
    ("memory_limit", [{"type": "peak_memory", "node": 1, "peak_mib": 201, "limit_mib": 200}]),
    ("queue_order", make_overtaking_events(priority=0) + make_third_job_events(end_time=8)),
    ("queue_order", make_overtaking_events(priority=0)),
    ("no_failure", [UPGRADE, make_reply("status", 25, make_status("running", attempt=3))]),
    ("no_failure", [{**UPGRADE, "time": 2}, make_reply("status", 25, make_status("running", attempt=2))]),
    ("result_fields", [UPGRADE, make_reply("status", 50, make_status("complete", digest="0"))]),
    ("result_fields", [UPGRADE, make_reply("status", 50,
                                           make_status("complete", numbering_digest="0", version="2"))]),
]


def find_violated_rules(events):
    return {violation.rule for violation in check_history(History(events))}


@pytest.mark.parametrize("name", ALLOWED_EVENTS)
def test_accepts_correct_history(name):
    assert find_violated_rules(CORRECT_EVENTS + ALLOWED_EVENTS[name]) == set()


@pytest.mark.parametrize("rule, events", FORBIDDEN_EVENTS)
def test_rejects_incorrect_history(rule, events):
    assert rule in find_violated_rules(CORRECT_EVENTS + events)


@pytest.mark.parametrize("event_count", range(len(CORRECT_EVENTS)))
def test_rejects_truncated_history(event_count):
    assert find_violated_rules(CORRECT_EVENTS[:event_count]) == {"completion"}
