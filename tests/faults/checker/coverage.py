"""Counts what a history exercised. A run without violations means little unless it reached the recoveries."""

from collections import Counter

from ..history import History
from .job_history import split_by_job
from .liveness import BAD_INPUT_EXIT_CODE


def count_coverage(history: History) -> Counter[str]:
    counts = Counter({"commands": len(history.replies),
                      "commands that failed": sum(reply.exit_code != 0 for reply in history.replies),
                      "progress checks": len(history.select_events("progress")),
                      "progress checks postponed": len(history.select_events("progress_postponed"))})
    counts["lists with concurrent jobs"] = sum(
        sum(status["state"] == "running" for status in reply.output) > 1
        for reply in history.replies if reply.command == "jobs" and reply.exit_code == 0)
    for job in split_by_job(history):
        statuses = [observation.status for observation in job.observations]
        counts["jobs"] += 1
        counts["jobs seen stalled"] += any(status["state"] == "stalled" for status in statuses)
        counts["jobs recomputed"] += any(status["attempt"] > 1 for status in statuses)
        counts["jobs of shard files"] += any(status.get("shard_count") for status in statuses)
        counts["jobs with 64-bit IDs"] += any(status.get("id_bits") == 64 for status in statuses)
        counts["other inputs refused"] += sum(reply.command == "submit_other_input"
                                              and reply.exit_code == BAD_INPUT_EXIT_CODE
                                              for reply in job.replies)
        counts["jobs created with an ID"] += bool(job.select_successes("create"))
        counts["stale parts dropped"] += len(job.select_successes("upload_stale_part"))
        counts["tokens refused"] += sum("token" in reply.error for reply in job.select_unauthorized_replies())
        for recovery in max((status["recoveries"] for status in statuses), key=len, default=[]):
            counts["recoveries above round 0"] += recovery["resumed_from_round"] > 0
            counts["recoveries after preemption"] += "interrupted by job" in recovery["cause"]
            counts["recoveries after a drain"] += "SIGTERM" in recovery["cause"]
            counts["recoveries for lack of memory"] += "memory" in recovery["cause"]
            counts["recoveries from damaged scratch files"] += "scratch file" in recovery["cause"]
        counts["downloads"] += len(job.select_successes("download"))
        counts["recoveries"] += max((status["recovery_count"] for status in statuses), default=0)
    for event in history.select_events("fault_start"):
        if event["fault"] != "none":
            counts.update(["faults", f"fault {event['fault']}", f"trigger {event['trigger']}"])
    return counts


def format_coverage(counts: Counter[str]) -> str:
    return ", ".join(f"{name}: {count}" for name, count in sorted(counts.items()))
