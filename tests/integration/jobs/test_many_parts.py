"""Jobs with thousands of parts, and many uploaders."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.api_requests import list_first_states
from support.cluster_steps import restart_with_setting
from support.local_cluster import run_program
from support.part_files import write_single_state_parts

MAX_PART_COUNT = 65_536


def test_interleaved_uploaders_complete_a_job(cluster, job_name, tmp_path):
    part_count, uploader_count = 1400, 20
    paths = write_single_state_parts(tmp_path, range(part_count), part_count)
    with ThreadPoolExecutor(uploader_count) as pool:
        list(pool.map(lambda first: cluster.run("upload", job_name, *paths[first::uploader_count]),
                      range(uploader_count)))
    assert list_first_states(cluster, job_name) == list(range(part_count))
    assert list_first_states(cluster, job_name, "first_state=300&limit=200") == list(range(300, 500))
    cluster.run("submit", job_name, *cluster.make_digest_option(tmp_path), "--wait")


def test_uploader_reads_only_the_neighbors_of_its_parts(start_cluster, tmp_path):
    cluster = start_cluster(1)
    paths = write_single_state_parts(tmp_path, range(0, 2000, 2), 2000)
    cluster.run("upload", "job", *paths[1:-1])
    etcd_process_id = run_program("pgrep", "-P", str(cluster.get_process_id(0)), "etcd").strip()

    def count_written_bytes():
        return int(re.search(r"wchar: (\d+)", Path(f"/proc/{etcd_process_id}/io").read_text())[1])

    initial_bytes = count_written_bytes()
    cluster.run("upload", "job", paths[0], paths[-1])
    upload_bytes = count_written_bytes() - initial_bytes
    assert len(list_first_states(cluster, "job")) == len(paths)
    assert upload_bytes < (count_written_bytes() - initial_bytes - upload_bytes) / 2


def test_readers_of_a_long_part_list_stay_within_the_memory_limit(start_cluster, tmp_path):
    part_count, limit_mib = 30_000, 128
    cluster = start_cluster(1)
    restart_with_setting(cluster, "memory_limit_mib", limit_mib)
    write_single_state_parts(tmp_path, range(part_count), part_count)
    cluster.run("upload", "job", tmp_path)
    with ThreadPoolExecutor(32) as pool:
        for states in pool.map(lambda _: list_first_states(cluster, "job"), range(32)):
            assert states == list(range(part_count))
    process_status = Path(f"/proc/{cluster.get_process_id(0)}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+)", process_status)[1]) <= limit_mib << 10


def test_too_many_parts_are_refused_before_any_is_sent(cluster, job_name, tmp_path):
    state_count = 2 * (MAX_PART_COUNT + 1)
    write_single_state_parts(tmp_path, range(0, state_count, 2), state_count)
    assert f"at most {MAX_PART_COUNT}" in cluster.run("upload", job_name, tmp_path, exit_code=2).stderr
    cluster.run("status", job_name, exit_code=2)
