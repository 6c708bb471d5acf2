"""The life cycle of jobs, through the commands."""

import pty
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.job_steps import RESULT_FIELDS
from support.local_cluster import TIMEOUT_SECONDS
from support.pause_points import JobPause


@pytest.mark.parametrize("node_count", [1, 3, 7])
def test_cluster_result_equals_local_result(start_cluster, small_input, tmp_path, node_count):
    cluster = start_cluster(node_count)
    expected = cluster.run_json("minimize", small_input, "-o", tmp_path / "expected.dfa",
                                "--state-map", tmp_path / "expected.map")

    status = cluster.run_json("submit", "job", small_input, "--workers", node_count, "--wait")
    cluster.run("download", "job", "-o", tmp_path / "actual.dfa", "--state-map", tmp_path / "actual.map")

    assert (status["state"], status["worker_count"], status["attempt"]) == ("complete", node_count, 1)
    assert [status[field] for field in RESULT_FIELDS] == [expected[field] for field in RESULT_FIELDS]
    for suffix in ["dfa", "map"]:
        assert (tmp_path / f"actual.{suffix}").read_bytes() == (tmp_path / f"expected.{suffix}").read_bytes()


def test_repeated_submit_returns_the_same_job(cluster, complete_job, small_input):
    name = complete_job["name"]
    assert cluster.run_json("upload", name, small_input)["sent_bytes"] == 0
    assert cluster.run_json("submit", name, small_input) == complete_job
    assert cluster.run_json("submit", name, *cluster.make_digest_option(small_input)) == complete_job
    assert cluster.run_json("cancel", name) == complete_job


def test_queued_job_runs_after_cancel_and_delete(start_cluster, small_input, tmp_path):
    cluster = start_cluster(3)
    pause = JobPause("first", phase="rounds")
    JobPause("second")
    for name in ("first", "second", "third"):
        cluster.run("submit", name, small_input, "--workers", 3)
    pause.wait_until_reached(cluster)
    assert [job["state"] for job in cluster.run_json("jobs")] == ["running", "queued", "queued"]
    assert cluster.run_json("wait", "third", "--timeout", 0.2, exit_code=1)["state"] == "queued"
    assert "expected complete" in cluster.run("download", "first", "-o", tmp_path / "out", exit_code=1).stderr
    assert not list(tmp_path.iterdir())

    for _ in range(2):
        assert cluster.run_json("cancel", "first")["state"] == "cancelled"
        cluster.run("delete", "second")

    assert cluster.run_json("wait", "third")["state"] == "complete"
    assert "cancelled" in cluster.run("wait", "first", exit_code=1).stderr
    rows = [line.split()[:2] for line in cluster.run("jobs").stdout.splitlines()]
    assert rows == [["NAME", "STATE"], ["first", "cancelled"], ["third", "complete"]]


@pytest.mark.parametrize("command", ["status", "wait", "submit", "cancel"])
def test_unknown_job_is_bad_usage(cluster, job_name, command):
    """Each case has its own name, because a refused `submit` leaves an empty job for its reason."""
    assert job_name in cluster.run(command, job_name, exit_code=2).stderr


@pytest.mark.parametrize("command", ["jobs", "status job", "wait job", "submit job", "cancel job",
                                     "create job", "delete job", "upload job input",
                                     "download job -o output"])
def test_config_option_overrides_the_environment(dfamin, cluster, tmp_path, monkeypatch, command):
    monkeypatch.chdir(tmp_path)
    assert "DFAMIN_CONFIG" in dfamin.run(*command.split(), exit_code=2).stderr
    assert "absent.toml" in cluster.run(*command.split(), "--config", "absent.toml", exit_code=2).stderr


def test_wait_survives_a_restart_of_all_nodes(start_cluster, small_input):
    cluster = start_cluster(3)
    cluster.run("upload", "job", small_input)
    with cluster.start_process("wait", "job", "--timeout", TIMEOUT_SECONDS,
                               stderr=subprocess.PIPE) as process:
        assert any("uploading" in line for line in process.stderr)
        cluster.stop_nodes()
        assert any("stalled" in line for line in process.stderr)
        assert "unavailable" in cluster.run("status", "job", "--retry-timeout", 0, exit_code=1).stderr
        cluster.start_nodes()
        cluster.run("submit", "job", *cluster.make_digest_option(small_input))
        assert any("complete: round" in line for line in process.stderr)
        assert process.wait(TIMEOUT_SECONDS) == 0


def test_commands_fail_over_from_paused_and_killed_nodes(start_cluster, small_input, tmp_path):
    cluster = start_cluster(3)
    digest = cluster.run_json("submit", "job", small_input, "--wait")["digest"]
    node_id = (cluster.run_json("cluster", "status")["coordinator"] + 1) % 3

    def download_digest(index):
        cluster.run("download", "job", "-o", tmp_path / f"{index}.dfa")
        return cluster.run_json("info", tmp_path / f"{index}.dfa")["digest"]

    # Each client starts at a random node.
    with ThreadPoolExecutor(12) as pool:
        with cluster.pause_node(node_id):
            assert set(pool.map(download_digest, range(12))) == {digest}
        cluster.signal_node(node_id, signal.SIGKILL)
        assert set(pool.map(download_digest, range(12))) == {digest}


def test_wait_draws_a_bar_only_on_a_terminal(cluster, complete_job):
    primary, secondary = pty.openpty()
    with open(primary, "rb", buffering=0) as terminal, open(secondary, "wb") as stderr:
        with cluster.start_process("wait", complete_job["name"], stderr=stderr) as process:
            assert process.wait(TIMEOUT_SECONDS) == 0
        assert b"\r[############] complete: round" in terminal.readline()
    log = cluster.run("wait", complete_job["name"]).stderr
    result_size = f"{complete_job['minimal_state_count']:,} result states"
    assert f"complete: round {complete_job['round']:,}, {result_size}" in log
    assert "\x1b" not in log and "#" not in log
