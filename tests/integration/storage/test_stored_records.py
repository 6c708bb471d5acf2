"""Members store the job records, so what all etcd databases lose is adopted (docs/design/records.md)."""

import base64
import json
import re
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

import pytest
from support.etcd_faults import PARTS, damage_all_databases, find_leader, make_range
from support.job_steps import assert_downloads, complete_job, get_lowest_resumed_round
from support.local_cluster import wait_until
from support.machine_cluster import MachineCluster
from support.part_files import write_single_state_parts
from support.pause_points import JobPause

HEAD = "mirrored/job/job"
PROGRESS = "scrubbed/job/progress/job"
TOMBSTONES = "job/tombstone/"
PLACEMENT = "mirrored/storage/placement"
MEMBERS = "scrubbed/cluster/members"
CHECKSUM_LENGTH = 16
RESULT_RETENTION = "2"  # The second field of the name of a pack.


def read_entries(cluster, prefix):
    reply = wait_until(lambda: cluster.call_etcd(min(cluster.processes), "kv/range", make_range(prefix)))
    return [{"key": entry["key"], "value": entry["value"]} for entry in reply.get("kvs", [])]


def read_members(cluster):
    entries = read_entries(cluster, MEMBERS)
    return entries and json.loads(base64.b64decode(entries[0]["value"])[:-CHECKSUM_LENGTH])


def list_packs(cluster):
    return set(cluster.root.glob("machine-*/data/fragments/*.pack"))


@pytest.fixture(name="cluster")
def start_three_nodes(tmp_path):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        yield cluster


@pytest.mark.parametrize("lost_prefixes", [[HEAD], [HEAD, PROGRESS, PARTS, PLACEMENT, MEMBERS]],
                         ids=["head", "everything"])
def test_no_answer_denies_a_job_that_etcd_has_lost(cluster, small_input, lost_prefixes):
    job_id, digest = complete_job(cluster, "job", small_input)
    for check_answer in (lambda: cluster.get_job_code("job", 1) == 200,
                         lambda: [job["job_id"] for job in cluster.run_json("jobs")] == [job_id],
                         lambda: complete_job(cluster, "job", small_input) == (job_id, digest),
                         lambda: cluster.run("create", "job", exit_code=2)):
        damage_all_databases(cluster, lost_prefixes)
        assert check_answer()
    assert_downloads(cluster, "job", digest)


def test_job_is_adopted_without_a_request_by_a_coordinator_that_never_stored_it(cluster, small_input):
    coordinator = cluster.get_status()["coordinator"]
    successor = min({0, 1, 2} - {coordinator})
    cluster.stop_processes([successor], signal.SIGTERM)
    _, digest = complete_job(cluster, "job", small_input)
    coordinator = cluster.get_status()["coordinator"]
    cluster.processes[coordinator].send_signal(signal.SIGSTOP)  # Its etcd member continues.
    damage_all_databases(cluster, [HEAD, PROGRESS, PARTS])
    cluster.stop_processes([coordinator])
    cluster.start_processes([successor])
    wait_until(lambda: read_entries(cluster, HEAD))
    assert_downloads(cluster, "job", digest)


def test_lost_parts_of_an_upload_return(cluster, small_input):
    cluster.run("upload", "job", small_input)
    damage_all_databases(cluster, [PARTS])
    status = cluster.run_json("submit", "job", *cluster.make_digest_option(small_input), "--wait")
    assert_downloads(cluster, "job", status["digest"])


def test_lost_job_resumes_from_the_round_that_a_client_has_seen(cluster, small_input):
    with JobPause("job", min_round=1, is_save=True) as pause:
        cluster.run("submit", "job", small_input, "--workers", 3)
        paused = pause.wait_until_reached(cluster)
        damage_all_databases(cluster, [HEAD, PROGRESS, PARTS])
        assert cluster.run_json("status", "job")["committed_round"] >= paused["committed_round"] > 0
    status = cluster.run_json("wait", "job")
    assert status["job_id"] == paused["job_id"]
    assert get_lowest_resumed_round(status, paused) >= paused["committed_round"]
    assert_downloads(cluster, "job", status["digest"])


def test_lost_end_returns_and_keeps_the_result(cluster, small_input):
    cluster.run("upload", "job", small_input)
    uploading_head = read_entries(cluster, HEAD)
    with JobPause("job") as pause:
        cluster.run("submit", "job", small_input)
        pause.wait_until_reached(cluster)
        running_head = read_entries(cluster, HEAD)
    complete = cluster.run_json("wait", "job")
    for old_head in (uploading_head, running_head):
        for command in ("status", "cancel"):
            damage_all_databases(cluster, old_entries=old_head)
            cluster.run(command, "job", exit_code=None)
            status = cluster.run_json("status", "job")
            assert (status["state"], status["finished_at"]) == ("complete", complete["finished_at"])
    assert_downloads(cluster, "job", complete["digest"])


def test_deleted_job_stays_deleted(cluster, small_input):
    complete_job(cluster, "job", small_input)
    old_entries = read_entries(cluster, HEAD) + read_entries(cluster, PARTS)
    cluster.run("delete", "job")
    for lost_prefixes in ([], [TOMBSTONES]):
        damage_all_databases(cluster, lost_prefixes, old_entries)
        assert cluster.get_job_code("job", 2) == 404
        assert read_entries(cluster, TOMBSTONES) and not read_entries(cluster, PARTS)
    wait_until(lambda: not list_packs(cluster))


def test_running_nodes_rewrite_their_damaged_record_files(cluster, small_input):
    record_files = [cluster.get_machine(node_id) / "data/records/log" for node_id in (0, 1)]
    record_files[0].unlink()
    with record_files[1].open("r+b") as record_file:
        record_file.seek(100)
        record_file.write(b"damage")
    cluster.stop_processes([2], signal.SIGTERM)
    _, digest = complete_job(cluster, "job", small_input)
    # Only the scrub finds a change that coincides with a write of the node.
    wait_until(lambda: all("this node writes it again" in cluster.read_log(node_id) for node_id in (0, 1)))
    wait_until(lambda: cluster.get_job_code("job", 0) == 200)
    cluster.stop_processes([0, 1])
    for node_id in range(3):
        cluster.simulate_reboot(node_id)
    cluster.start_all()
    assert_downloads(cluster, "job", digest)


def test_superseded_records_leave_room_for_deletions_on_a_full_disk(tmp_path):
    state_count = 2000
    (tmp_path / "parts").mkdir()
    write_single_state_parts(tmp_path / "parts", range(0, state_count, 2), state_count)  # None are merged.
    with MachineCluster(tmp_path, 1) as cluster:
        directory = cluster.get_machine(0) / "data/records"
        script = 'mkdir -p "$0" && mount -t tmpfs -o size=8m none "$0" && exec "$@"'
        cluster.start_processes([0], ["unshare", "--map-root-user", "--mount", "sh", "-c", script, directory])
        cluster.start_all()
        disk = Path(f"/proc/{cluster.processes[0].pid}/root{directory}")
        written_bytes = 0
        while written_bytes < 3 << 20:  # More than the file has reserved.
            with suppress(OSError), (disk / "filler").open("ab") as filler:
                filler.write(bytes(8 << 20))
            previous_size = (disk / "log").stat().st_size
            cluster.run("upload", "job", tmp_path / "parts")
            cluster.run("delete", "job")
            written_bytes += max((disk / "log").stat().st_size - previous_size, 0)


def test_damaged_record_file_is_reported_and_refilled(cluster, small_input):
    _, digest = complete_job(cluster, "job", small_input)
    cluster.stop_processes([0], signal.SIGTERM)
    record_file = cluster.get_machine(0) / "data/records/log"
    content = bytearray(record_file.read_bytes())
    content[100] ^= 1
    record_file.write_bytes(content)
    cluster.start_all()
    assert "event=records_damaged" in cluster.read_log(0)
    cluster.stop_processes([1], signal.SIGTERM)
    wait_until(lambda: cluster.get_job_code("job", 0) == 200)  # Node 0 is part of this majority.
    cluster.stop_processes([0, 2], signal.SIGTERM)
    for node_id in (1, 2):
        shutil.rmtree(cluster.get_machine(node_id) / "data/records")
    cluster.start_processes(range(3))
    wait_until(lambda: cluster.get_job_code("job", 0) == 200)
    damage_all_databases(cluster, [HEAD, PROGRESS, PARTS])
    assert_downloads(cluster, "job", digest)


def test_emptied_member_does_not_help_to_deny_a_job_that_etcd_has_lost(cluster, small_input):
    cluster.stop_processes([2], signal.SIGTERM)
    _, digest = complete_job(cluster, "job", small_input)
    for process in cluster.processes.values():
        process.send_signal(signal.SIGSTOP)  # Its etcd member continues.
    damage_all_databases(cluster, [HEAD, PROGRESS, PARTS])
    cluster.stop_processes([0, 1])
    shutil.rmtree(cluster.get_machine(1) / "data/records")
    cluster.start_processes([1, 2])

    def is_store_excluded():
        assert cluster.get_job_code("job", 2) in (0, 503)
        return "node 1: it was rebooted, restored or emptied" in str(cluster.get_status().get("problems"))

    wait_until(is_store_excluded)
    assert cluster.get_job_code("job", 2) == 503
    cluster.start_processes([0])
    wait_until(lambda: cluster.get_job_code("job", 2) == 200)
    assert_downloads(cluster, "job", digest)


def test_member_list_follows_additions_and_removals(tmp_path):
    with MachineCluster(tmp_path, 1) as cluster:
        cluster.start_all()
        cluster.grow_to(4)

        def has_members(node_ids):
            members = read_members(cluster)
            return members and (members["members"], members["previous_members"]) == (node_ids, [])

        wait_until(lambda: has_members([0, 1, 2, 3]))
        cluster.run_operator("remove", 3)
        wait_until(lambda: has_members([0, 1, 2]))


def test_coordinator_resigns_if_live_members_do_not_answer_it(tmp_path):
    with MachineCluster(tmp_path, 3) as cluster:
        for config_file in cluster.directory.glob("node-*/node.toml"):
            settings = re.sub(r"(?m)^failure_timeout_seconds = .*\n", "", config_file.read_text())
            config_file.write_text(f"failure_timeout_seconds = 3600\n{settings}")
        cluster.start_all()
        assert cluster.get_job_code("job", 0) == 404
        coordinator = cluster.get_status()["coordinator"]
        peers = [cluster.processes[node_id] for node_id in {0, 1, 2} - {coordinator}]
        for process in peers:
            process.send_signal(signal.SIGSTOP)  # Its lease and its etcd member remain.
        wait_until(lambda: "do not answer its publications" in cluster.read_log(coordinator))
        for process in peers:
            process.send_signal(signal.SIGCONT)
        wait_until(lambda: cluster.get_job_code("job", coordinator) == 404)


def assert_health_checks_fail(cluster, node_ids):
    cluster.run_operator("wait", "--min-nodes", len(node_ids), "--timeout", 1, exit_code=1)
    for node_id in node_ids:
        wait_until(lambda: cluster.send_request("GET", "/healthz", node_id=node_id).status == 503)
        assert cluster.read_metrics(node_id)["dfamin_connected"] == 0
    assert "at least 1 of them" in cluster.wait_for_problem("Silent nodes")
    status = cluster.run_json("cluster", "status", exit_code=1)
    assert not status["connected"] and "cluster remove" not in str(status["problems"])


@pytest.mark.compute_bound
def test_five_voters_without_a_majority_of_the_members_give_no_answer(tmp_path, small_input):
    with MachineCluster(tmp_path, 11) as cluster:
        cluster.start_all()
        _, digest = complete_job(cluster, "job", small_input)
        job_prefix = next(iter(list_packs(cluster))).name.split("-")[0] + "-"
        complete_job(cluster, "complete", small_input)
        cluster.run("create", "kept")
        wait_until(lambda: len(read_members(cluster)["members"]) == 11
                   and not read_members(cluster)["previous_members"])
        # With the leader among them, no election keeps the first deletion from reaching etcd.
        voters = [node["id"] for node in cluster.get_status()["nodes"] if node["voter"]]
        [leader, *_] = wait_until(lambda: find_leader(cluster, voters))
        voters = [leader, *(node_id for node_id in voters if node_id != leader)][:5]
        stopped_nodes = sorted(set(range(11)) - set(voters))
        cluster.stop_processes(stopped_nodes)
        result_packs = {pack for pack in list_packs(cluster) if pack.name.split("-")[1] == RESULT_RETENTION}
        assert cluster.send_request("DELETE", "/v1/jobs/job", node_id=voters[0]).status == 503
        assert not read_entries(cluster, HEAD)
        for is_restarted in (False, True):
            if is_restarted:
                cluster.stop_processes(voters, signal.SIGTERM)
                cluster.start_processes(voters)
            assert cluster.get_job_code("job", voters[0]) in (0, 503)
            # The count is lower until each of the five has answered.
            assert "records cannot be stored" in cluster.wait_for_problem("only 5 of 11 members")
            names = ("job", "complete", "kept", "other")
            assert {cluster.get_job_code(name, voters[1]) for name in names} == {503}
            assert_health_checks_fail(cluster, voters)
            # Only the first has reached etcd: a node writes nothing without a recent publication.
            assert cluster.send_request("DELETE", "/v1/jobs/job", node_id=voters[0]).status == 503
        time.sleep(3)  # Three periodic publications.
        assert result_packs and result_packs <= list_packs(cluster)
        cluster.start_processes(stopped_nodes[:1])
        wait_until(lambda: cluster.get_job_code("job", voters[0]) == 404)
        wait_until(lambda: not any(pack.is_relative_to(cluster.get_machine(voters[0]))
                                   for pack in list_packs(cluster) if pack.name.startswith(job_prefix)))
