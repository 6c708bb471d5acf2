"""Creates, awaits and checks jobs on a cluster."""

import os
import re
import signal
import time
from contextlib import contextmanager

from .local_cluster import wait_until
from .pause_points import JobPause

RESULT_FIELDS = ["digest", "numbering_digest", "minimal_state_count", "state_count", "round"]
SCRATCH_RETENTION = 1  # In the names of the files that hold checkpoints and logs.
# A job with several workers can have such a recovery at any time, without a fault of the test.
SPONTANEOUS_CAUSE = re.compile(r"it grew from \d+ to \d+ workers|[^;:]* ran much slower than the others")


def complete_job(cluster, name, input_file):
    status = cluster.run_json("submit", name, input_file, "--wait")
    return status["job_id"], status["digest"]


def assert_downloads(cluster, name, digest):
    cluster.run("download", name, "-o", cluster.root / "result.dfa")
    assert cluster.run_json("info", cluster.root / "result.dfa")["digest"] == digest


def create_job(cluster, job_name):
    """Returns the option with the job's ID."""
    return ["--job-id", int(cluster.run("create", job_name).stdout)]


def list_jobs(cluster):
    return {job["name"]: (job["job_id"], job["state"]) for job in cluster.run_json("jobs")}


def wait_for_status(cluster, name, condition):
    return wait_until(lambda: condition(status := cluster.run_json("status", name)) and status)


def list_new_recoveries(status, earlier_status=None):
    return status["recoveries"][len(earlier_status["recoveries"]) if earlier_status else 0:]


def list_fault_causes(status, earlier_status=None):
    """Returns the causes of the recoveries since `earlier_status`, except for SPONTANEOUS_CAUSE."""
    return [recovery["cause"] for recovery in list_new_recoveries(status, earlier_status)
            if not SPONTANEOUS_CAUSE.fullmatch(recovery["cause"])]


def get_lowest_resumed_round(status, earlier_status=None):
    """Covers all recoveries since `earlier_status`, whatever their causes. There must be one."""
    return min(recovery["resumed_from_round"] for recovery in list_new_recoveries(status, earlier_status))


def throttle_process(process_id):
    """Lets it run for a 16th of about 2 s."""
    for signal_number, seconds in ((signal.SIGSTOP, 0.3), (signal.SIGCONT, 0.02)) * 6:
        os.kill(process_id, signal_number)
        time.sleep(seconds)


def hold_job(cluster, name, input_file, *options, **condition):
    pause = JobPause(name, **condition)
    cluster.run("submit", name, input_file, *options)
    return pause, pause.wait_until_reached(cluster)


@contextmanager
def hold_deep_job(cluster, deep_input, expected_result):
    """Yields the status of a job that has committed half of its rounds, and is held there."""
    with JobPause("deep", phase="rounds", min_round=expected_result["round"] // 2, is_save=True) as pause:
        cluster.run("submit", "deep", deep_input, "--workers", cluster.node_count)
        yield pause.wait_until_reached(cluster)
