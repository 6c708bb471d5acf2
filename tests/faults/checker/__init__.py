"""Checks a history against the guarantees of docs/reference/guarantees.md."""

from dataclasses import dataclass

from ..history import History
from .job_history import split_by_job
from .liveness import LIVENESS_RULES
from .safety import SAFETY_RULES


@dataclass(frozen=True)
class Violation:
    rule: str
    message: str

    def __str__(self) -> str:
        return f"{self.rule}: {self.message}"


def check_history(history: History) -> list[Violation]:
    """Returns the first violation of each safety rule by each job, and all liveness violations."""
    jobs = split_by_job(history)
    violations = [Violation(rule, f"job {job.name}: {message}")
                  for job in jobs for rule, check_job in SAFETY_RULES.items()
                  if (message := next(check_job(job), None))]
    return violations + [Violation(rule, message) for rule, check_run in LIVENESS_RULES.items()
                         for message in check_run(history, jobs)]
