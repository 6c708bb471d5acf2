"""Rules about a whole run: the cluster makes progress when it must, and no process crashes."""

from collections.abc import Callable, Iterator

from ..history import History
from .job_history import JobHistory, describe_reply

BAD_INPUT_EXIT_CODE = 2


def check_progress(history: History, jobs: list[JobHistory]) -> Iterator[str]:
    for event in history.select_events("progress"):
        if not any(event["start_time"] <= job.get_request_time("submit")
                   and job.get_confirmation_time("download") <= event["time"] for job in jobs):
            yield (f"no new job was completed from {event['start_time']:.3f} to {event['time']:.3f}, "
                   "although only a tolerated minority was faulty")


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
    failures = {(reply.command, reply.exit_code): reply for reply in history.replies
                if reply.exit_code is None or reply.exit_code < 0
                or (reply.exit_code == BAD_INPUT_EXIT_CODE and reply.command in ("upload", "submit"))}
    for reply in failures.values():
        yield f"{describe_reply(reply)} has exit code {reply.exit_code}: {reply.error}"


LIVENESS_RULES: dict[str, Callable[[History, list[JobHistory]], Iterator[str]]] = {
    "minority_progress": check_progress,
    "completion": check_completion,
    "timeout": check_timeouts,
    "exit_code": check_exit_codes,
}
