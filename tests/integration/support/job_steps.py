"""Creates, awaits and checks jobs on a cluster."""

from contextlib import contextmanager

from .local_cluster import wait_until
from .pause_points import JobPause

RESULT_FIELDS = ["digest", "numbering_digest", "minimal_state_count", "state_count", "round"]
SCRATCH_RETENTION = 1  # In the names of the files that hold checkpoints and logs.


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


def get_next_recovery(status, earlier_status):
    """Returns the first recovery in `status` that `earlier_status` lacks. A job can recover before the fault
    of a test, as when it grows."""
    return status["recoveries"][len(earlier_status["recoveries"])]


@contextmanager
def hold_deep_job(cluster, deep_input, expected_result):
    """Yields the status of a job that has committed half of its rounds, and is held there."""
    with JobPause("deep", phase="rounds", min_round=expected_result["round"] // 2, is_save=True) as pause:
        cluster.run("submit", "deep", deep_input, "--workers", cluster.node_count)
        yield pause.wait_until_reached(cluster)
