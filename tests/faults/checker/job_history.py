"""What the clients did to one job, and what they saw of it."""

import bisect
import itertools
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from ..history import History, Reply, Status

STATUS_COMMANDS = ("submit", "status", "wait", "cancel")
UNAUTHORIZED_PREFIXES = ("wrong_token_", "read_only_token_")


@dataclass(frozen=True)
class Observation:
    """`status` was current at some time between the start and the end of `reply`."""

    reply: Reply
    status: Status


@dataclass
class JobHistory:
    name: str
    expected: dict[str, Any]
    precedes_upgrade: bool = False  # If so, the previous release may have done any part of the job.
    checkpoint_loss_count: int = 0  # Since the job was started.
    replies: list[Reply] = field(default_factory=list)
    observations: list[Observation] = field(default_factory=list)  # Ordered by end time.
    absences: list[Reply] = field(default_factory=list)  # Replies according to which the job does not exist.

    def select_successes(self, command: str) -> list[Reply]:
        return [reply for reply in self.replies if reply.command == command and reply.exit_code == 0]

    def select_unauthorized_replies(self) -> list[Reply]:
        return [reply for reply in self.replies if reply.command.startswith(UNAUTHORIZED_PREFIXES)]

    def get_request_time(self, command: str) -> float:
        """Returns when `command` may first have taken effect, or infinity."""
        return min((reply.start_time for reply in self.replies if reply.command == command), default=math.inf)

    def get_confirmation_time(self, command: str) -> float:
        """Returns when `command` had certainly taken effect, or infinity."""
        return min((reply.end_time for reply in self.select_successes(command)), default=math.inf)

    def find_decreases(self, get_value: Callable[[Status], int]) -> Iterator[tuple[Observation, Observation]]:
        """Yields pairs of which the first ended before the second started, and has the greater value."""
        end_times = [observation.reply.end_time for observation in self.observations]
        maxima = list(itertools.accumulate(
            self.observations, lambda *pair: max(pair, key=lambda entry: get_value(entry.status))))
        for later in self.observations:
            earlier_count = bisect.bisect_left(end_times, later.reply.start_time)
            if earlier_count and get_value(maxima[earlier_count - 1].status) > get_value(later.status):
                yield maxima[earlier_count - 1], later


def describe_reply(reply: Reply) -> str:
    return f"`{reply.command}` of {reply.client} at {reply.end_time:.3f}"


def split_by_job(history: History) -> list[JobHistory]:
    upgrade_time = history.get_upgrade_time()
    losses = history.select_events("checkpoints_lost")
    jobs = {event["job"]: JobHistory(event["job"], event["expected"], event["time"] < upgrade_time,
                                     sum(event["time"] < loss["time"] for loss in losses))
            for event in history.select_events("job")}
    for reply in sorted(history.replies, key=lambda reply: reply.end_time):
        if reply.command == "jobs" and reply.exit_code == 0:
            statuses = {status["name"]: status for status in reply.output}
            for name, job in jobs.items():
                if name in statuses:
                    job.observations.append(Observation(reply, statuses[name]))
                else:
                    job.absences.append(reply)
        elif reply.job in jobs:  # The observers also see the jobs of other runs.
            job = jobs[reply.job]
            job.replies.append(reply)
            if reply.command in STATUS_COMMANDS and reply.output:
                job.observations.append(Observation(reply, reply.output))
            elif f"job {job.name} does not exist" in reply.error:
                job.absences.append(reply)
    return list(jobs.values())
