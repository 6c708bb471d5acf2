"""Concurrent jobs, changes of priority, and nodes that drain and return."""

import signal
import time
from pathlib import Path

from support.job_steps import (get_lowest_resumed_round, hold_job, list_fault_causes, throttle_process,
                               wait_for_status)
from support.local_cluster import wait_until


def has_process_ended(process_id):
    try:
        return "State:\tZ" in Path(f"/proc/{process_id}/status").read_text()
    except OSError:
        return True


def test_jobs_run_on_disjoint_workers_and_outlast_the_coordinator(start_cluster, small_input):
    cluster = start_cluster(5)
    digest = cluster.run_json("submit", "alone", small_input, "--wait")["digest"]
    held = {name: hold_job(cluster, name, small_input, "--workers", 2, phase="rounds") for name in "ab"}
    workers = {node_id: name for name, (_, status) in held.items() for node_id in status["workers"]}
    assert len(workers) == 4
    assert cluster.run_json("submit", "blocked", small_input, "--workers", 5)["queue_position"] == 1
    assert cluster.run_json("submit", "later", small_input, "--wait")["digest"] == digest

    def get_cluster_status():
        status = cluster.run_json("cluster", "status")
        return {node["id"]: node["job"] for node in status["nodes"] if "job" in node} == workers and status

    coordinator = wait_until(get_cluster_status)["coordinator"]
    assert cluster.run("cluster", "status").stdout.count("worker of b") >= 2
    metrics = cluster.send_request("GET", "/metrics", node_id=coordinator).body.decode()
    assert all(f'dfamin_job_workers{{name="{name}"}} 2' in metrics for name in held)
    assert "<td>b</td>" in cluster.send_request("GET", "/", node_id=coordinator).body.decode()

    cluster.signal_node(coordinator, signal.SIGKILL)
    for pause, _ in held.values():
        pause.release_job()
    assert {cluster.run_json("wait", name)["digest"] for name in (*held, "blocked")} == {digest}


def test_repeated_submit_changes_the_priority_of_a_waiting_job(start_cluster, small_input):
    cluster = start_cluster(1)
    hold_job(cluster, "running", small_input, "--priority", 5)

    def submit_job(name, *options):
        status = cluster.run_json("submit", name, small_input, *options)
        return status["priority"], status["queue_position"]

    assert [submit_job("first"), submit_job("second")] == [(0, 1), (0, 2)]
    assert submit_job("second", "--priority", 1) == submit_job("second") == (1, 1)
    assert submit_job("running", "--priority", 0) == (5, None)
    assert cluster.run_json("submit", "first", small_input, "--priority", 6, "--wait")["priority"] == 6


def test_node_drains_on_sigterm_and_its_job_takes_it_up_again(start_cluster, small_input):
    cluster = start_cluster(3)
    digest = cluster.run_json("submit", "alone", small_input, "--wait")["digest"]
    pause, status = hold_job(cluster, "job", small_input, "--workers", 3, min_round=2, is_save=True)
    pause.move_to()

    def drain_node(node_id):
        process_id = cluster.get_process_id(node_id)
        cluster.signal_node(node_id, signal.SIGTERM)
        wait_until(lambda: has_process_ended(process_id))
        return wait_for_status(cluster, "job", lambda job: job["workers"] and node_id not in job["workers"])

    first_node = cluster.run_json("cluster", "status")["coordinator"]
    drained_status = drain_node(first_node)
    assert f"node {first_node} got SIGTERM" in list_fault_causes(drained_status, status)[0]
    assert get_lowest_resumed_round(drained_status, status) >= status["committed_round"]
    cluster.start_nodes()
    assert first_node in drain_node((first_node + 1) % 3)["workers"]
    pause.release_job()
    assert cluster.run_json("wait", "job")["digest"] == digest


def hold_long_job(cluster, path):
    """A job grows only while it commits, so no pause point can hold it. Its rounds would take minutes."""
    cluster.run("generate", "layered", "--states", 2_000_000, "--symbols", 2, "--depth", 1_900_000,
                "-o", path)
    return hold_job(cluster, "job", path, "--workers", 3, "--jumps", "off")[0]


def test_running_job_does_not_grow_onto_a_slow_node(start_cluster, tmp_path):
    cluster = start_cluster(3)
    pause = hold_long_job(cluster, tmp_path / "chain.dfa")

    def throttle_until_excluded():
        throttle_process(cluster.get_process_id(2))
        job = cluster.run_json("status", "job")
        return 2 not in job["workers"] and "much slower" in job["recoveries"][-1]["cause"] and job

    excluded_status = wait_until(throttle_until_excluded)
    pause.release_job()
    time.sleep(40)  # The exclusion ends after 30 s.
    status = cluster.run_json("status", "job")
    assert 2 not in status["workers"] or list_fault_causes(status, excluded_status)


def test_running_job_grows_when_a_node_returns(start_cluster, tmp_path):
    cluster = start_cluster(3)
    pause = hold_long_job(cluster, tmp_path / "chain.dfa")
    with cluster.pause_node(2):
        wait_for_status(cluster, "job", lambda job: job["worker_count"] == 2 and job["recoveries"])
    pause.release_job()
    status = wait_for_status(cluster, "job", lambda job: job["worker_count"] == 3)
    resumed_round = status["recoveries"][-1]["resumed_from_round"]
    wait_for_status(cluster, "job", lambda job: job["committed_round"] > resumed_round)


def test_healthz_needs_no_token_and_fails_without_a_quorum(start_cluster):
    cluster = start_cluster(2)

    def fetch_health(method="GET"):
        response = cluster.send_request(method, "/healthz", headers={"Authorization": None})
        assert not [name for name in response.headers if "dfamin" in name.lower()]
        return response.status, response.body

    wait_until(lambda: fetch_health() == (200, b"ok\n"))
    assert fetch_health("POST")[0] == 401
    cluster.signal_node(1, signal.SIGKILL)
    wait_until(lambda: fetch_health() == (503, b"unavailable\n"))
