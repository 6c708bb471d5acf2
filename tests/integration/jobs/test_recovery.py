"""A job keeps its committed rounds and its result when processes are killed or paused."""

import html
import re
import shutil
import signal
from contextlib import ExitStack

import pytest
from support.cluster_steps import restart_with_setting
from support.job_steps import (SCRATCH_RETENTION, get_lowest_resumed_round, hold_deep_job, list_fault_causes,
                               wait_for_status)
from support.local_cluster import wait_until
from support.pause_points import JobPause

RESULT_FIELDS = ("digest", "numbering_digest", "minimal_state_count", "round")


@pytest.fixture(scope="module")
def deep_input(dfamin, tmp_path_factory):
    path = tmp_path_factory.mktemp("input") / "deep.dfa"
    dfamin.run("generate", "layered", "--states", 200_000, "--symbols", 8, "--depth", 2000, "-o", path)
    return path


@pytest.fixture(scope="module")
def expected_result(dfamin, deep_input):
    report = dfamin.run_json("minimize", deep_input, "-o", deep_input.with_name("out.dfa"), "--threads", 1)
    return {field: report[field] for field in RESULT_FIELDS}


def assert_recovers(cluster, status_before_fault, expected_result):
    status = cluster.run_json("wait", "deep")
    assert {field: status[field] for field in RESULT_FIELDS} == expected_result
    assert status["attempt"] == 1
    assert get_lowest_resumed_round(status, status_before_fault) >= status_before_fault["committed_round"]
    return status


def choose_node(cluster, status, role):
    if role == "coordinator":
        return cluster.run_json("cluster", "status")["coordinator"]
    return status["workers"][0 if role == "committer" else 1]


def get_stored_bytes(cluster):
    return sum(node.get("stored_bytes", 1) for node in cluster.run_json("cluster", "status")["nodes"])


@pytest.mark.parametrize("role", ["worker", "committer", "coordinator"])
def test_job_resumes_after_a_node_is_killed(start_cluster, deep_input, expected_result, role):
    cluster = start_cluster(3)
    with hold_deep_job(cluster, deep_input, expected_result) as status:
        node_id = choose_node(cluster, status, role)
        cluster.signal_node(node_id, signal.SIGKILL)
    status = assert_recovers(cluster, status, expected_result)
    assert node_id not in status["workers"] and node_id in status["excluded_nodes"]
    assert status["phase_seconds"]["outage"] > 0
    elapsed_seconds = status["finished_at"] - status["created_at"]
    assert sum(status["phase_seconds"].values()) == pytest.approx(elapsed_seconds, abs=0.1)
    cause = list_fault_causes(status)[0]
    waited = cluster.run("wait", "deep")
    assert cause in waited.stderr and cause in waited.stdout
    page = cluster.send_request("GET", "/?job=deep", node_id=(node_id + 1) % 3)
    assert cause in html.unescape(page.body.decode())


def test_killed_coordinators_are_replaced_within_their_leases(start_cluster, deep_input, expected_result):
    cluster = start_cluster(3)
    restart_with_setting(cluster, "failure_timeout_seconds", 3600)
    for _ in range(cluster.node_count + 1):  # Some node has to depose a second coordinator.
        with hold_deep_job(cluster, deep_input, expected_result) as status:
            cluster.signal_node(choose_node(cluster, status, "coordinator"), signal.SIGKILL)
        assert_recovers(cluster, status, expected_result)
        cluster.run("delete", "deep")
        cluster.start_nodes()


def test_coordinator_that_resigns_leaves_the_running_epoch(start_cluster, small_input):
    cluster = start_cluster(3)
    restart_with_setting(cluster, "failure_timeout_seconds", 3600)
    pause = JobPause("job", phase="rounds")
    cluster.run("submit", "job", small_input, "--workers", 3)
    coordinator = cluster.run_json("cluster", "status")["coordinator"]
    peers = sorted({0, 1, 2} - {coordinator})
    pause.wait_until_reached(cluster)

    def read_log(node_id):
        return (cluster.directory / f"node-{node_id}/node.log").read_text()

    # Their etcd members keep running, but no status is published without them.
    with cluster.pause_node(peers[0]), cluster.pause_node(peers[1]):
        wait_until(lambda: "event=coordinator_resigned" in read_log(coordinator))
        epoch, worker_count = re.findall(r"job_scheduled .* epoch=(\d+) worker_count=(\d+)",
                                         read_log(coordinator))[-1]
    assert int(worker_count) == len(peers)
    wait_until(lambda: all(f"epoch_joined job=job epoch={epoch} " in read_log(peer) for peer in peers))
    [cause, *_] = list_fault_causes(cluster.run_json("status", "job"))
    assert "most nodes did not answer the coordinator" in cause


def test_job_resumes_after_all_nodes_are_killed(start_cluster, deep_input, expected_result):
    cluster = start_cluster(3)
    with hold_deep_job(cluster, deep_input, expected_result) as status:
        for node_id in range(cluster.node_count):
            cluster.signal_node(node_id, signal.SIGKILL)
    cluster.start_nodes()
    assert_recovers(cluster, status, expected_result)


@pytest.mark.parametrize("role", ["committer", "coordinator"])
def test_replaced_node_changes_nothing_when_it_wakes(start_cluster, deep_input, expected_result, role):
    cluster = start_cluster(3)
    with ExitStack() as stack:
        with hold_deep_job(cluster, deep_input, expected_result) as status:
            node_id = choose_node(cluster, status, role)
            stack.enter_context(cluster.pause_node(node_id))
        final_status = assert_recovers(cluster, status, expected_result)
    wait_until(lambda: cluster.run_json("cluster", "status")["nodes"][node_id]["healthy"])
    assert cluster.run_json("status", "deep") == final_status


def test_job_recomputes_a_lost_checkpoint(start_cluster, deep_input, expected_result):
    cluster = start_cluster(3)
    with hold_deep_job(cluster, deep_input, expected_result):
        cluster.stop_nodes()
    for path in cluster.directory.glob(f"node-*/data/fragments/*-{SCRATCH_RETENTION}-*.pack"):
        path.unlink()
    cluster.start_nodes()
    status = cluster.run_json("wait", "deep")
    assert {field: status[field] for field in RESULT_FIELDS} == expected_result
    assert status["attempt"] == 2
    # The second attempt may recover again, as when the job grows.
    assert {entry["resumed_from_round"] for entry in status["recoveries"] if "lost:" in entry["cause"]} == {0}


@pytest.mark.parametrize("pause_condition", [{"step": "checking records"}, {"min_round": 1, "is_save": True}],
                         ids=["before-a-commit", "after-a-commit"])
def test_job_groups_its_shard_files_again_if_their_rows_are_lost(start_cluster, tmp_path, pause_condition):
    cluster = start_cluster(3)
    shard = tmp_path / "input.shard"
    cluster.run("generate", "ids", "--states", 5000, "--symbols", 8, "-o", shard)
    with JobPause("shards", **pause_condition) as pause:
        cluster.run("submit", "shards", shard, "--workers", 3)
        pause.wait_until_reached(cluster)
        cluster.stop_nodes()
    for path in cluster.directory.glob(f"node-*/data/fragments/*-{SCRATCH_RETENTION}-*.pack"):
        path.unlink()
    cluster.start_nodes()
    assert cluster.run_json("wait", "shards")["attempt"] == 2
    cluster.run("download", "shards", "-o", tmp_path / "job.dfa", "--state-map", tmp_path / "job.map")
    cluster.run("minimize", shard, "-o", tmp_path / "local.dfa", "--state-map", tmp_path / "local.map")
    for suffix in ("dfa", "map"):
        assert (tmp_path / f"job.{suffix}").read_bytes() == (tmp_path / f"local.{suffix}").read_bytes()


def test_wait_ends_for_a_job_whose_estimate_has_outgrown_the_cluster(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.run("generate", "random", "--states", 1_000_000, "--symbols", 2, "-o", tmp_path / "input.dfa")
    with JobPause("large") as pause:
        cluster.run("submit", "large", tmp_path / "input.dfa")
        pause.wait_until_reached(cluster)
        restart_with_setting(cluster, "memory_limit_mib", 128)
    status = cluster.run_json("wait", "large", exit_code=1)
    assert status["exceeds_cluster_memory"] and "does not fit" in status["reason"]


def test_status_and_wait_name_the_missing_quorum(start_cluster, small_input):
    cluster = start_cluster(3)
    status = cluster.run_json("submit", "small", small_input, "--wait")
    for node_id in (1, 2):
        cluster.signal_node(node_id, signal.SIGKILL)
    wait_until(lambda: "lack of a quorum" in cluster.run("status", "small", "--retry-timeout", 0,
                                                         exit_code=None).stderr)
    for arguments in (("status", "small", "--retry-timeout", 0), ("wait", "small", "--timeout", 1)):
        process = cluster.run(*arguments, "--json", exit_code=1)
        assert "stalled for lack of a quorum" in process.stderr
        assert process.stdout == ""
    cluster.start_nodes()
    assert cluster.run_json("wait", "small") == status


def test_storage_settings_take_effect(start_cluster, small_input):
    cluster = start_cluster(3)
    cluster.run("upload", "small", small_input)
    restart_with_setting(cluster, "repair_delay_seconds", 1)  # Earlier releases wrote this key.
    wait_until(lambda: "fully_redundant: true" in cluster.run("cluster", "status").stdout)

    restart_with_setting(cluster, "disk_reserve_mib", 2**31)
    wait_until(lambda: all(node.get("disk_full") for node in cluster.run_json("cluster", "status")["nodes"]))
    digest_option = cluster.make_digest_option(small_input)
    assert "does not fit" in cluster.run("submit", "small", *digest_option, exit_code=1).stderr


def test_cluster_status_reports_a_loss_beyond_the_tolerance(start_cluster, deep_input):
    cluster = start_cluster(5)
    cluster.run("upload", "deep", deep_input)
    wait_until(lambda: cluster.run_json("cluster", "status")["fully_redundant"])
    cluster.stop_nodes()
    for node_id in range(1, cluster.node_count):
        shutil.rmtree(cluster.directory / f"node-{node_id}/data/fragments")
    cluster.start_nodes()
    wait_until(lambda: "unrecoverable_fragment_count" in cluster.run("cluster", "status").stdout)


def test_urgent_job_interrupts_another_which_resumes(start_cluster, deep_input, expected_result, small_input):
    cluster = start_cluster(3)
    with hold_deep_job(cluster, deep_input, expected_result) as held_status:
        last_options = ("--priority", -1, "--workers", 3)
        assert cluster.run_json("submit", "last", small_input, *last_options)["queue_position"] == 1
        urgent_status = cluster.run_json("submit", "urgent", small_input, "--priority", 1, "--wait")
    status = assert_recovers(cluster, held_status, expected_result)
    assert "interrupted by job urgent" in list_fault_causes(status, held_status)[0]
    last_status = cluster.run_json("wait", "last")
    assert urgent_status["finished_at"] < status["finished_at"] < last_status["finished_at"]


def test_job_that_lacks_memory_is_refused_or_stalls(start_cluster, small_input, tmp_path):
    cluster, path = start_cluster(3), tmp_path / "large.dfa"
    cluster.run("generate", "layered", "--states", 2_000_000, "--symbols", 2, "--depth", 200, "-o", path)
    report = cluster.run_json("minimize", path, "-o", tmp_path / "out.dfa", "--threads", 2)
    expected_result = {field: report[field] for field in RESULT_FIELDS}
    with hold_deep_job(cluster, path, expected_result) as status:
        restart_with_setting(cluster, "memory_limit_mib", 128)  # The least that is supported.
    assert "of memory" in wait_for_status(cluster, "deep", lambda job: job["state"] == "stalled")["reason"]

    assert re.search(r"needs [\d.]+ \w+ of memory and [\d.]+ \w+ of disk",
                     cluster.run("submit", "refused", path, exit_code=1).stderr)
    assert cluster.run_json("submit", "small", small_input, "--wait")["state"] == "complete"

    restart_with_setting(cluster, "memory_limit_mib", 0)
    assert_recovers(cluster, status, expected_result)


def test_stalled_job_is_queued_when_it_waits_only_for_another(start_cluster, tmp_path):
    cluster = start_cluster(3)

    def submit_chain(name, state_count):
        path = tmp_path / f"{name}.dfa"
        cluster.run("generate", "layered", "--states", state_count, "--symbols", 2,
                    "--depth", state_count // 2, "-o", path)
        JobPause(name, phase="rounds")
        cluster.run("submit", name, path, "--workers", 3, "--jumps", "off")

    submit_chain("large", 4_000_000)
    restart_with_setting(cluster, "memory_limit_mib", 200)
    wait_for_status(cluster, "large", lambda job: job["state"] == "stalled")
    submit_chain("small", 600_000)
    wait_for_status(cluster, "small", lambda job: job["state"] == "running")
    assert "does not fit" in cluster.run_json("status", "large")["reason"]

    restart_with_setting(cluster, "memory_limit_mib", 1024)
    status = wait_for_status(cluster, "large", lambda job: job["state"] != "stalled")
    assert (status["state"], status["reason"], status["queue_position"]) == ("queued", None, 1)
    wait_until(lambda: cluster.read_metrics()['dfamin_jobs{state="queued"}'] == 1)


def test_ended_jobs_and_abandoned_uploads_free_their_space(start_cluster, small_input):
    cluster = start_cluster(1)
    for name in ("deleted", "cancelled", "abandoned"):
        cluster.run("upload", name, small_input)
    cluster.run("submit", "deleted", *cluster.make_digest_option(small_input), "--wait")
    cluster.run("delete", "deleted")
    cluster.run("cancel", "cancelled")
    assert get_stored_bytes(cluster) > 0

    restart_with_setting(cluster, "upload_expiry_seconds", 1)
    wait_until(lambda: get_stored_bytes(cluster) == 0)
    assert [job["name"] for job in cluster.run_json("jobs")] == ["cancelled"]
