"""Which uploads are accepted, and how they end when their job or their data does."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.api_requests import post_json
from support.clock_step import make_clock_step
from support.cluster_steps import erase_fragments, restart_with_setting
from support.local_cluster import wait_until
from support.part_files import encode_table, write_parts
from support.pause_points import JobPause
from support.upload_segments import PART, STATE_COUNT, STORAGE_TIMEOUT_SECONDS, send_segment


@pytest.mark.parametrize(("states", "status"), [([3, 0, 2, 1], 200), ([3, 3, 2, 1], 400), ([3, 0, 3, 1], 400),
                                                ([3, 0, 0, 3], 400)])
def test_part_must_have_each_state_once(cluster, job_name, states, status):
    job_id = cluster.run_json("create", job_name)["job_id"]
    checksums, receipts = zip(*(send_segment(cluster, job_name, job_id, first, states[first:first + 2])
                                for first in (0, 2)))
    part = {"range": PART, "checksum": sum(checksums) % 2**64, "receipts": receipts, "members": [],
            "hash": [sum(words) % 2**64 for words in zip(*(receipt["hash"] for receipt in receipts))]}
    post_json(cluster, job_name, f"parts?job_id={job_id}", [part], status)
    cluster.run("submit", job_name, "--job-id", job_id, exit_code=0 if status == 200 else 2)


def test_complete_job_hashes_a_late_segment_without_storing_it(cluster, job_name, tmp_path):
    job_id = post_json(cluster, job_name, "uploads?checked=1", PART)["job_id"]
    paths = write_parts(tmp_path, [encode_table([0] * STATE_COUNT, state_count=STATE_COUNT)])
    _, early_receipt = send_segment(cluster, job_name, job_id, 0, [1, 0])
    cluster.run("submit", job_name, *paths, "--wait")
    assert send_segment(cluster, job_name, job_id, 0, [1, 0])[1] == {**early_receipt, "token": ""}


def test_lost_input_is_neither_accepted_nor_awaited_nor_resumed(start_cluster, small_input):
    cluster = start_cluster(1)
    small_digest = cluster.make_digest_option(small_input)
    cluster.run("upload", "uploaded", small_input)
    job_id = post_json(cluster, "partial", "uploads?checked=1", PART)["job_id"]
    send_segment(cluster, "partial", job_id, 0, [1, 0])
    wait_until(lambda: cluster.run_json("status", "partial")["uploaded_state_count"])
    assert post_json(cluster, "partial", "uploads?checked=1", PART)["receipts"]
    names = [f"accepted-{index}" for index in range(4)]
    with JobPause(names[0]):
        for name in names:
            cluster.run("submit", name, small_input)
        erase_fragments(cluster)

    for command in (["submit", "uploaded", *small_digest], ["wait", names[-1]],
                    ["submit", names[-1], *small_digest], ["upload", names[-1], small_input]):
        assert "input is lost" in cluster.run(*command, exit_code=1).stderr
    assert cluster.run_json("status", "uploaded")["state"] == "uploading"
    assert not post_json(cluster, "partial", "uploads?checked=1", PART)["receipts"]


@pytest.mark.parametrize(("state_count", "file_name"), [(600_000, "large.dfa"), (4000, "small.dfa"),
                                                        (4000, "small.shard")])
def test_repeated_upload_replaces_lost_parts(start_cluster, tmp_path, state_count, file_name):
    """Large parts have a manifest, and small ones are stored as a group."""
    cluster = start_cluster(1)
    paths = [tmp_path / f"{index}-{file_name}" for index in range(4)]
    options = ["--shard-layout", "source"] * file_name.endswith(".shard")
    for index, path in enumerate(paths):
        cluster.run("generate", "random", "--states", state_count, "--symbols", 16, "--part", f"{index}/4",
                    "-o", path, *options)
    cluster.run("upload", "job", *paths[:3])
    erase_fragments(cluster)
    wait_until(lambda: cluster.run_json("status", "job")["data_status"] == "lost")
    assert cluster.run_json("upload", "job", *paths[:3])["skipped_bytes"] == 0
    assert cluster.run_json("upload", "job", *paths[:3])["sent_bytes"] == 0
    expected = cluster.run_json("minimize", *paths, "-o", tmp_path / "expected.dfa")
    assert cluster.run_json("submit", "job", *paths, "--wait")["digest"] == expected["digest"]


def test_lost_small_parts_are_replaced_by_commands_with_other_files(start_cluster, tmp_path):
    """The first file of a command is stored alone, and its adjacent other files as a group."""
    cluster = start_cluster(1)
    paths = [tmp_path / f"{index}.dfa" for index in range(9)]
    for index, path in enumerate(paths):
        cluster.run("generate", "random", "--states", 900, "--part", f"{index}/9", "-o", path)
    for files in (paths[:3], paths[3:4], paths[4:7]):
        cluster.run("upload", "job", *files)
    erase_fragments(cluster)
    assert "states 100 to 299" in cluster.run("upload", "job", paths[1], exit_code=1).stderr
    cluster.run("upload", "job", *paths[1:3])
    expected = cluster.run_json("minimize", *paths, "-o", tmp_path / "expected.dfa")
    assert cluster.run_json("submit", "job", *paths, "--wait")["digest"] == expected["digest"]


@pytest.mark.parametrize("event", ["deletion", "loss of the quorum"])
def test_request_ends_when_it_cannot_succeed(start_cluster, event):
    cluster = start_cluster(3)
    job_id = post_json(cluster, "job", "uploads?checked=1", PART)["job_id"]
    restart_with_setting(cluster, "disk_reserve_mib", 2**30)  # Every write waits for its timeout.
    start_time = time.monotonic()
    with ThreadPoolExecutor(1) as pool:
        request = pool.submit(send_segment, cluster, "job", job_id, 0, [1, 0])
        time.sleep(1)
        assert not request.done()
        if event == "deletion":
            cluster.run("delete", "job")
        else:
            for node_id in (1, 2):
                cluster.signal_node(node_id, signal.SIGKILL)
        assert "error" in request.result()[1]
    assert time.monotonic() - start_time < STORAGE_TIMEOUT_SECONDS


def test_unreachable_result_is_refused_without_a_read(start_cluster, small_input, tmp_path):
    cluster = start_cluster(3)
    cluster.run("submit", "job", small_input, "--wait")
    erase_fragments(cluster)
    cluster.signal_node(2, signal.SIGKILL)  # The others cannot know that it has no fragment either.
    wait_until(lambda: cluster.run_json("status", "job")["data_status"] == "unreachable")
    assert "without nodes that are down" in cluster.run_json("status", "job")["reason"]
    download = ("download", "job", "-o", tmp_path / "output.dfa", "--retry-timeout", 0)
    assert "unreadable without nodes that are down" in cluster.run(*download, exit_code=1).stderr


def test_clock_step_expires_no_upload(start_cluster, small_input, tmp_path):
    cluster = start_cluster(1)
    cluster.run("upload", "job", small_input)
    cluster.stop_nodes()
    cluster.environment.update(make_clock_step(tmp_path / "step"))
    cluster.start_nodes()
    time.sleep(6)  # The coordinator looks for idle uploads every 2 s.
    cluster.run("submit", "job", "--wait", *cluster.make_digest_option(small_input))

    # Nor does a time in the future keep an idle upload.
    cluster.run("upload", "idle", small_input)
    (tmp_path / "step").unlink()
    restart_with_setting(cluster, "upload_expiry_seconds", 1)
    wait_until(lambda: [job["name"] for job in cluster.run_json("jobs")] == ["job"])


def test_revision_rises_when_a_part_is_finished(cluster, job_name, tmp_path):
    first, second = write_parts(tmp_path, [encode_table([0]), encode_table([0], first_state=1)])
    cluster.run("upload", job_name, first)
    revision = cluster.run_json("status", job_name)["revision"]
    cluster.run("upload", job_name, second)
    status = json.loads(cluster.send_request("GET", f"/v1/jobs/{job_name}/wait?revision={revision}").body)
    assert status["finished_state_count"] == 2 and status["revision"] > revision


def test_concurrent_submissions_have_distinct_queue_positions(start_cluster, small_input):
    cluster = start_cluster(3)
    names = [f"job-{index}" for index in range(8)]
    for name in names:
        cluster.run("upload", name, small_input)
    digest_option = cluster.make_digest_option(small_input)
    pause = JobPause("running")
    cluster.run("submit", "running", small_input, "--workers", 3)
    pause.wait_until_reached(cluster)
    with ThreadPoolExecutor(len(names)) as pool:
        list(pool.map(lambda name: cluster.run("submit", name, *digest_option), names))

    queue = sorted((cluster.run_json("status", name) for name in names),
                   key=lambda job: job["queue_position"])
    assert [job["queue_position"] for job in queue] == list(range(1, 9))
    cluster.run("delete", queue[0]["name"])
    last = cluster.run_json("status", queue[-1]["name"])
    assert cluster.run_json("status", "running")["state"] == "running"
    assert last["queue_position"] == 7 and last["revision"] > queue[-1]["revision"]


@pytest.mark.parametrize(("suffix", "exit_code"), [("/", 0), ("/v1", 2), ("/?job=a", 2)])
def test_endpoint_with_a_path_denies_no_job(cluster, job_name, small_input, tmp_path, suffix, exit_code):
    cluster.run("upload", job_name, small_input)
    host, port = cluster.get_address()
    cluster.write_client_config(tmp_path / "client.toml", (host, f"{port}{suffix}"))
    cluster.run("delete", job_name, "--config", tmp_path / "client.toml", exit_code=exit_code)
    cluster.run("status", job_name, exit_code=2 if exit_code == 0 else 0)
