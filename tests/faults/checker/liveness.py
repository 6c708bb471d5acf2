"""Rules about a whole run: progress, the order of jobs, and the crashes and memory of processes."""

import itertools
import math
from collections.abc import Callable, Iterator

from ..history import History
from .job_history import JobHistory, describe_reply

BAD_INPUT_EXIT_CODE = 2
MIN_ENFORCED_MEMORY_MIB = 128
MAX_POSTPONEMENT_COUNT = 1
MAX_STALL_SECONDS = 30  # Three times the longest pause in the table of docs/reference/guarantees.md.


def check_progress(history: History, jobs: list[JobHistory]) -> Iterator[str]:
    for event in history.select_events("progress"):
        if not any(event["start_time"] <= job.get_request_time("submit")
                   and job.get_confirmation_time("download") <= event["time"] for job in jobs):
            yield (f"no new job was completed from {event['start_time']:.3f} to {event['time']:.3f}, "
                   "although only a tolerated minority was faulty")


def list_advance_times(job: JobHistory) -> list[float]:
    """Returns when each phase, step and committed round was first seen. Repeated work is no advance."""
    first_times: dict[tuple[str, str | None, int], float] = {}
    for observation in job.observations:
        status = observation.status
        if status["phase"]:
            position = (status["phase"], (status.get("step") or {}).get("name"), status["committed_round"])
            first_times.setdefault(position, observation.reply.end_time)
    return list(first_times.values())


def find_longest_stall(jobs: list[JobHistory], start_time: float, end_time: float) -> tuple[float, float]:
    """Returns the longest part of the given interval in which no job advanced."""
    times = sorted(time for job in jobs for time in list_advance_times(job) if start_time < time < end_time)
    return max(itertools.pairwise([start_time, *times, end_time]), key=lambda pair: pair[1] - pair[0])


def check_stalls(history: History, jobs: list[JobHistory]) -> Iterator[str]:
    for event in history.select_events("busy"):
        start_time, end_time = find_longest_stall(jobs, event["start_time"], event["time"])
        if end_time - start_time > MAX_STALL_SECONDS:
            yield f"no job advanced from {start_time:.3f} to {end_time:.3f}"


def check_postponements(history: History, _: list[JobHistory]) -> Iterator[str]:
    events = history.select_events("progress_postponed")
    if len(events) > MAX_POSTPONEMENT_COUNT:
        yield f"{len(events)} progress checks were postponed, above the limit of {MAX_POSTPONEMENT_COUNT}"
    for event in events:
        if all(check["start_time"] < event["time"] for check in history.select_events("progress")):
            yield f"no progress check followed the one that was postponed at {event['time']:.3f}"


def check_completion(history: History, jobs: list[JobHistory]) -> Iterator[str]:
    healed_events = history.select_events("healed")
    if not healed_events or not jobs:
        yield "the history is incomplete: it has no job or no `healed` event"
        return
    for job in jobs:
        is_abandoned = any(reply.command in ("cancel", "delete") for reply in job.replies)
        if not is_abandoned and not any(reply.start_time >= healed_events[-1]["time"]
                                        for reply in job.select_successes("download")):
            last_error = job.replies[-1].error if job.replies else ""
            yield f"job {job.name} was not downloaded after the faults ended: {last_error}"


def check_timeouts(history: History, _: list[JobHistory]) -> Iterator[str]:
    for event in history.select_events("timeout"):
        yield f"timeout at {event['time']:.3f} while waiting until {event['condition']}"


def check_exit_codes(history: History, _: list[JobHistory]) -> Iterator[str]:
    for event in history.select_events("node_exit"):
        yield f"node {event['node']} ended by itself with exit code {event['exit_code']}"
    upgrade_time = history.get_upgrade_time()  # A node may refuse the upload of another release's client.
    failures = {(reply.command, reply.exit_code): reply for reply in history.replies
                if reply.exit_code is None or reply.exit_code < 0
                or (reply.exit_code == BAD_INPUT_EXIT_CODE and reply.command in ("create", "upload", "submit")
                    and reply.start_time > upgrade_time)}
    for reply in failures.values():
        yield f"{describe_reply(reply)} has exit code {reply.exit_code}: {reply.error}"


def check_memory_limits(history: History, _: list[JobHistory]) -> Iterator[str]:
    for event in history.select_events("peak_memory"):
        if event["peak_mib"] > event["limit_mib"] >= MIN_ENFORCED_MEMORY_MIB:
            yield f"node {event['node']} used {event['peak_mib']} MiB, above its {event['limit_mib']} MiB"


def find_end_time(job: JobHistory) -> float:
    """Returns when the job had certainly ended, or infinity."""
    return min([job.get_confirmation_time("delete"),
                *(entry.reply.end_time for entry in job.observations
                  if entry.status["state"] in ("complete", "failed", "cancelled"))])


def check_queue_order(history: History, jobs: list[JobHistory]) -> Iterator[str]:
    """A job that has never started is overtaken by a later one of at most its priority only while a third job
    holds nodes, and only if the later one asks for fewer workers or has another input."""
    worker_counts = {event["job"]: event["worker_count"] for event in history.select_events("workers")}

    def may_overtake(other: JobHistory, job: JobHistory) -> bool:
        may_need_less = (worker_counts.get(other.name, 0) < worker_counts.get(job.name, 0)
                         or other.expected != job.expected)
        return may_need_less and any(
            third.get_request_time("submit") < start_times[other.name]
            and other.get_request_time("submit") < find_end_time(third)
            for third in jobs if third.name not in (job.name, other.name))

    start_times = {job.name: min((entry.reply.end_time for entry in job.observations
                                  if entry.status["phase"]), default=math.inf) for job in jobs}
    for job in jobs:
        waiting = [entry for entry in job.observations
                   if entry.status["state"] == "queued" and not entry.status["phase"]]
        if not waiting or job.precedes_upgrade:
            continue
        last_waiting_time = max(entry.reply.start_time for entry in waiting)
        for other in jobs:
            if (start_times[other.name] < last_waiting_time
                    and job.get_confirmation_time("submit") < other.get_request_time("submit")
                    and other.observations[-1].status["priority"] <= waiting[0].status["priority"]
                    and not may_overtake(other, job)):
                yield f"job {other.name} started before job {job.name}, which was ahead of it"


LIVENESS_RULES: dict[str, Callable[[History, list[JobHistory]], Iterator[str]]] = {
    "minority_progress": check_progress,
    "stall": check_stalls,
    "postponement": check_postponements,
    "completion": check_completion,
    "timeout": check_timeouts,
    "exit_code": check_exit_codes,
    "memory_limit": check_memory_limits,
    "queue_order": check_queue_order,
}
