"""A job or request that cannot proceed says so, and delays no other."""

import re
import time
from contextlib import ExitStack, closing
from urllib.parse import urlencode

from support.api_requests import post_json
from support.cluster_steps import erase_fragments, restart_with_setting
from support.job_steps import wait_for_status
from support.local_cluster import wait_until
from support.pause_points import JobPause
from support.upload_segments import PART, SHAPE, STATE_COUNT, STORAGE_TIMEOUT_SECONDS, encode_segment

TRANSFER_THREAD_COUNT = 16
FIRST_RETRY_SECONDS = 2  # Of a job that an error has stalled.


def test_jobs_that_lack_memory_are_stalled_in_each_outage(start_small_cluster, tmp_path):
    cluster, path = start_small_cluster(5, 128), tmp_path / "input.dfa"
    cluster.run("generate", "layered", "--states", 1_500_000, "--symbols", 4, "--depth", 400_000, "-o", path)
    for name in ("first", "second"):
        JobPause(name, phase="rounds")
        cluster.run("submit", name, path, "--jumps", "off", "--workers", cluster.node_count)

    def get_states():
        return sorted(cluster.run_json("status", name)["state"] for name in ("first", "second"))

    for _ in range(2):
        wait_until(lambda: get_states() == ["queued", "running"])
        with cluster.pause_node(3), cluster.pause_node(4):
            wait_until(lambda: get_states() == ["stalled", "stalled"])
            wait_for_status(cluster, "second", lambda status: "the 3 healthy ones" in status["reason"])


def test_job_with_a_lost_input_is_not_retried(start_cluster, small_input):
    cluster = start_cluster(1)
    with JobPause("lost"):
        cluster.run("submit", "lost", small_input)
        erase_fragments(cluster)
    before = wait_for_status(cluster, "lost",
                             lambda status: (status["state"], status["data_status"]) == ("stalled", "lost"))
    cluster.run("submit", "intact", small_input, "--wait")
    time.sleep(2 * FIRST_RETRY_SECONDS)
    cluster.run("submit", "later", small_input, "--wait")  # A retry that is due would precede it.
    after = cluster.run_json("status", "lost")
    assert (after["state"], after["recoveries"]) == ("stalled", before["recoveries"])


def test_requests_whose_clients_have_left_delay_no_other(start_cluster):
    cluster = start_cluster(1)
    query = {**SHAPE, "first_state": 0, "row_count": STATE_COUNT,
             "job_id": post_json(cluster, "job", "uploads?checked=1", PART)["job_id"]}
    target, segment = f"/v1/jobs/job/segments?{urlencode(query)}&checksum=", encode_segment(0, [1, 0])

    def fetch_checksum():
        response = cluster.send_request("POST", f"{target}0", segment)
        return int(re.search(r"checksum is (\w{16})", response.body.decode())[1], 16)

    restart_with_setting(cluster, "disk_reserve_mib", 2**30)  # Every write waits for its timeout.
    checksum, start_time = fetch_checksum(), time.monotonic()
    with ExitStack() as stack:
        for _ in range(3 * TRANSFER_THREAD_COUNT):
            stack.enter_context(closing(cluster.open_connection())).request(
                "POST", f"{target}{checksum}", segment,
                {"Authorization": f"Bearer {cluster.load_config()['token']}"})
        time.sleep(1)
    assert fetch_checksum() == checksum
    assert time.monotonic() - start_time < STORAGE_TIMEOUT_SECONDS
