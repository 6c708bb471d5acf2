"""Rules that hold for each job under any fault. A rule yields one message per violation."""

import math
from collections.abc import Callable, Iterator
from typing import Any

from ..history import Status
from .job_history import JobHistory, describe_reply

FINAL_STATES = ("complete", "failed", "cancelled")
FIELDS_OF_ALL_RELEASES = ("digest", "minimal_state_count")
RELEASE_DEPENDENT_FIELDS = ("numbering_digest", "round", "version")


def select_expected_fields(job: JobHistory, status: Status) -> dict[str, Any]:
    fields = job.expected["fields"]
    if not job.precedes_upgrade:
        return fields
    ignored_fields = () if status.get("version") == fields["version"] else RELEASE_DEPENDENT_FIELDS
    return {name: value for name, value in fields.items() if name in FIELDS_OF_ALL_RELEASES
            or (name not in ignored_fields and status.get(name) is not None)}


def check_result_fields(job: JobHistory) -> Iterator[str]:
    for observation in job.observations:
        for name, expected in select_expected_fields(job, observation.status).items():
            if observation.status["state"] == "complete" and observation.status[name] != expected:
                yield f"{name} is {observation.status[name]}, expected {expected}"


def check_downloads(job: JobHistory) -> Iterator[str]:
    expected = job.expected["downloads"]
    for reply in job.replies:
        is_incomplete = reply.command == "download" and reply.exit_code == 0 and reply.files not in expected
        if is_incomplete or not any(reply.files.items() <= files.items() for files in expected):
            yield f"{describe_reply(reply)} left {reply.files}, expected one of {expected}"


def check_other_input_is_refused(job: JobHistory) -> Iterator[str]:
    for reply in job.select_successes("submit_other_input"):
        yield f"{describe_reply(reply)} was taken for the job's input"
    for reply in job.select_successes("submit_unidentified"):
        yield f"{describe_reply(reply)} was accepted without the identity of an input"
    for reply in job.select_successes("upload_stale_part"):
        if reply.start_time > job.get_confirmation_time("create"):
            yield f"{describe_reply(reply)} was accepted without the ID of `create`"


def check_token_is_required(job: JobHistory) -> Iterator[str]:
    for reply in job.select_unauthorized_replies():
        if reply.command == "read_only_token_delete" and reply.output and not reply.output["existed"]:
            continue  # The command has only read that there is no such job.
        if reply.exit_code == 0 or reply.output:
            yield f"{describe_reply(reply)} was served"


def check_data_is_not_lost(job: JobHistory) -> Iterator[str]:
    for observation in job.observations:
        if observation.status.get("data_status") == "lost":
            yield f"data_status is lost in {describe_reply(observation.reply)}"


def check_job_is_retained(job: JobHistory) -> Iterator[str]:
    acceptance_time = min(job.get_confirmation_time("submit"), job.get_confirmation_time("create"))
    deletion_time = job.get_request_time("delete")
    for reply in job.absences:
        if acceptance_time < reply.start_time and reply.end_time < deletion_time:
            yield f"accepted at {acceptance_time:.3f}, but unknown to {describe_reply(reply)}"
    for _, later in job.find_decreases(lambda status: status["state"] != "uploading"):
        if later.reply.end_time < deletion_time:
            yield f"accepted, but uploading again in {describe_reply(later.reply)}"
    creations = job.select_successes("create")
    replacement_time = job.get_confirmation_time("create") if creations else -math.inf
    job_ids = {reply.output["job_id"] for reply in creations}
    job_ids.update(entry.status["job_id"] for entry in job.observations
                   if entry.reply.end_time < deletion_time
                   and (entry.reply.start_time > replacement_time or entry.status["state"] != "uploading"))
    if len(job_ids) > 1:
        yield f"was created more than once, with job_id {sorted(job_ids)}"


def check_deletion_is_final(job: JobHistory) -> Iterator[str]:
    deletion_time = job.get_confirmation_time("delete")
    sealed_ids = {entry.status["job_id"] for entry in job.observations
                  if entry.status["state"] != "uploading"}
    for observation in job.observations:
        # A delayed copy of an upload request may create a new, empty job of the same name.
        if observation.reply.start_time > deletion_time and observation.status["job_id"] in sealed_ids:
            yield f"deleted at {deletion_time:.3f}, but shown by {describe_reply(observation.reply)}"
    for reply in job.select_successes("download"):
        if reply.start_time > deletion_time:
            yield f"deleted at {deletion_time:.3f}, but served to {describe_reply(reply)}"


def check_committed_round(job: JobHistory) -> Iterator[str]:
    for earlier, later in job.find_decreases(lambda status: status["committed_round"]):
        if all(earlier.status[name] == later.status[name] for name in ("job_id", "attempt")):
            yield (f"committed_round is {earlier.status['committed_round']} in "
                   f"{describe_reply(earlier.reply)}, then {later.status['committed_round']} in "
                   f"{describe_reply(later.reply)}")


def check_recoveries(job: JobHistory) -> Iterator[str]:
    # A new attempt corrects the round of the recovery that could not read its checkpoint. A recovery with a
    # given round belongs at most to the first attempt that reports it.
    first_attempts: dict[tuple[int, int], int] = {}
    for observation in sorted(job.observations, key=lambda entry: entry.status["attempt"]):
        recoveries = observation.status["recoveries"]  # Only the latest ones are listed.
        first_index = observation.status["recovery_count"] - len(recoveries)
        for index, recovery in enumerate(recoveries, first_index):
            first_attempts.setdefault((index, recovery["resumed_from_round"]), observation.status["attempt"])
    for (index, resumed_round), attempt in sorted(first_attempts.items()):
        committed_round = max((entry.status["committed_round"] for entry in job.observations
                               if entry.status["recovery_count"] <= index
                               and entry.status["attempt"] == attempt), default=0)
        if resumed_round < committed_round:
            yield f"recovery {index} resumed from round {resumed_round}, below {committed_round}"


def check_end_is_final(job: JobHistory) -> Iterator[str]:
    for earlier, later in job.find_decreases(lambda status: status["state"] in FINAL_STATES):
        if earlier.status["job_id"] == later.status["job_id"]:
            yield (f"was {earlier.status['state']}, then {later.status['state']} in "
                   f"{describe_reply(later.reply)}")
    final_states = {entry.status["state"] for entry in job.observations}.intersection(FINAL_STATES)
    if len(final_states) > 1:
        yield f"ended in several states: {sorted(final_states)}"


def check_download_follows_completion(job: JobHistory) -> Iterator[str]:
    download_time = job.get_confirmation_time("download")
    deletion_time = job.get_request_time("delete")
    for observation in job.observations:
        reply, state = observation.reply, observation.status["state"]
        if download_time < reply.start_time and reply.end_time < deletion_time and state != "complete":
            yield f"downloaded at {download_time:.3f}, but {state} in {describe_reply(reply)}"


def check_job_does_not_fail(job: JobHistory) -> Iterator[str]:
    cancellation_time = job.get_request_time("cancel")
    attempts = range(1, 2 + job.precedes_upgrade + job.checkpoint_loss_count)
    for observation in job.observations:
        status = observation.status
        if status["attempt"] not in attempts:
            yield f"attempt is {status['attempt']} in {describe_reply(observation.reply)}, not in {attempts}"
        if status["state"] == "failed":
            yield f"failed: {status['reason']}"
        if status["state"] == "cancelled" and observation.reply.end_time < cancellation_time:
            yield f"cancelled without a request in {describe_reply(observation.reply)}"


def check_stall_reason(job: JobHistory) -> Iterator[str]:
    for observation in job.observations:
        if observation.status["state"] == "stalled" and not observation.status["reason"]:
            yield f"stalled without a reason in {describe_reply(observation.reply)}"


SAFETY_RULES: dict[str, Callable[[JobHistory], Iterator[str]]] = {
    "result_fields": check_result_fields,
    "download_bytes": check_downloads,
    "input_identity": check_other_input_is_refused,
    "authorization": check_token_is_required,
    "data_status": check_data_is_not_lost,
    "job_retained": check_job_is_retained,
    "deletion_final": check_deletion_is_final,
    "committed_round": check_committed_round,
    "resumed_round": check_recoveries,
    "end_final": check_end_is_final,
    "early_download": check_download_follows_completion,
    "no_failure": check_job_does_not_fail,
    "stall_reason": check_stall_reason,
}
