"""The pause points, on which other tests rely."""

import signal

from support.job_steps import list_fault_causes
from support.local_cluster import wait_until
from support.pause_points import JobPause


def test_job_pauses_at_each_kind_of_point(cluster, job_name, small_input, complete_job):
    with JobPause(job_name) as pause:
        cluster.run("submit", job_name, small_input, "--workers", 3)
        first_status = pause.wait_until_reached(cluster)
        assert first_status["phase"] == "load"
        pause.move_to(phase="rounds", min_round=2)
        status = pause.wait_until_reached(cluster)
        assert status["phase"] == "rounds" and 2 <= status["round"] < complete_job["round"]
        pause.move_to(min_round=3, is_save=True)
        assert pause.wait_until_reached(cluster)["committed_round"] >= 3
        pause.move_to(step="writing rows")
        assert pause.wait_until_reached(cluster)["phase"] == "output"
        assert cluster.run_json("wait", job_name, "--timeout", 1, exit_code=1)["state"] == "running"
    status = cluster.run_json("wait", job_name)
    assert (status["digest"], list_fault_causes(status)) == (complete_job["digest"], [])
    # The others wait for the paused node, which must not count as slow for that.
    assert f"node {first_status['workers'][0]} ran much slower" not in str(status["recoveries"])


def test_job_pauses_again_after_a_recovery(start_cluster, small_input):
    cluster = start_cluster(3)
    with JobPause("job", phase="verification") as pause:
        cluster.run("submit", "job", small_input, "--workers", 3)
        killed_node = pause.wait_until_reached(cluster)["workers"][0]
        cluster.signal_node(killed_node, signal.SIGKILL)
        wait_until(lambda: list_fault_causes(cluster.run_json("status", "job")))
        assert cluster.run_json("wait", "job", "--timeout", 3, exit_code=1)["state"] == "running"
    assert killed_node not in cluster.run_json("wait", "job")["workers"]
