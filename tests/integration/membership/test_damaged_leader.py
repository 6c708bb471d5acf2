"""etcd's leader sends its database to a member that joins or lags. A copied damage must lose no job."""

import base64
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from support.etcd_faults import DAMAGES as KEY_DAMAGES
from support.etcd_faults import find_leader
from support.job_steps import assert_downloads, complete_job
from support.local_cluster import wait_until
from support.machine_cluster import MachineCluster

SNAPSHOT_ENTRY_COUNT = 100  # After its first snapshot, a leader sends its database to each new member.
DEFAULT_SNAPSHOT_ENTRY_COUNT = 10000
KEPT_ENTRY_COUNT = 5000  # For a lagging member.
CONNECTION_COUNT = 20
JOB_KEY = b"mirrored/job/job"
SYMBOLS_PREFIX = b"job/symbols/job"
DAMAGES = {**KEY_DAMAGES, "job_state": lambda content: content.replace(b'"state":4', b'"state":5')}


def append_log_entries(cluster, node_id, entry_count):
    def write_keys(_):
        with closing(cluster.open_etcd_connection(node_id)) as connection:
            written_count = 0
            while written_count * CONNECTION_COUNT < entry_count:
                connection.request("POST", "/v3/kv/put", '{"key": "eA=="}')
                written_count += b'"revision"' in connection.getresponse().read()

    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        list(executor.map(write_keys, range(CONNECTION_COUNT)))


def read_job_record(cluster, node_id, key=JOB_KEY):
    """Returns the entries of the node's own member that start with `key`, or False if it does not answer."""
    request = {"key": base64.b64encode(key).decode(), "range_end": base64.b64encode(key + b"~").decode()}
    reply = cluster.call_etcd(node_id, "kv/range", request, 5)
    return reply and {"kvs": reply.get("kvs", [])}


def start_with_job(cluster, input_file, snapshot_entry_count=SNAPSHOT_ENTRY_COUNT):
    """Returns the ID and the digest of a complete job."""
    cluster.wrap_etcd(range(cluster.node_count), f'exec etcd "$@" --snapshot-count={snapshot_entry_count}')
    cluster.start_all()
    job = complete_job(cluster, "job", input_file)
    wait_until(lambda: read_job_record(cluster, cluster.node_count - 1))
    return job


def stop_last_voter(cluster, entry_count):
    """Stops node 2, and appends at least `entry_count` log entries. Returns the leader's node ID."""
    cluster.stop_processes({2} & set(cluster.processes), signal.SIGTERM)
    append_log_entries(cluster, 0, entry_count + 2 * SNAPSHOT_ENTRY_COUNT)
    return wait_until(lambda: find_leader(cluster))[0]


def damage_member(cluster, node_id, damage, key=JOB_KEY):
    record = wait_until(lambda: read_job_record(cluster, node_id, key))

    def damage_database():
        os.killpg(cluster.processes[node_id].pid, signal.SIGSTOP)
        with open(cluster.get_machine(node_id) / "data/etcd/member/snap/db", "r+b") as file:
            content = damage(file.read())
            file.seek(0)
            file.write(content)
        os.killpg(cluster.processes[node_id].pid, signal.SIGCONT)
        return wait_until(lambda: read_job_record(cluster, node_id, key)) != record

    wait_until(damage_database)  # A running transaction of etcd can rewrite the record.


def damage_leader(cluster, damage, entry_count=0, key=JOB_KEY):
    """First calls stop_last_voter. Returns the leader's node ID."""
    leader = stop_last_voter(cluster, entry_count)
    damage_member(cluster, leader, damage, key)
    return leader


def assert_keeps_job(cluster, job_id, digest):
    """Once node 2 has the copy, no node denies the job, and all are healthy in the end."""
    def has_job(node_id):
        code = cluster.get_job_code("job", node_id)
        assert code in (0, 200, 503)
        return code == 200

    wait_until(lambda: read_job_record(cluster, 2))
    for node_id in cluster.processes:
        has_job(node_id)  # Without a third voter, two that differ answer 503.
    cluster.start_processes({0, 1, 2} - set(cluster.processes))
    wait_until(lambda: all([has_job(node_id) for node_id in range(3)]))
    cluster.start_all()
    assert [(job["name"], job["job_id"]) for job in cluster.run_json("jobs")] == [("job", job_id)]
    assert_downloads(cluster, "job", digest)


@pytest.mark.parametrize("damage", ["job_id", "missing_job", "job_state"])
@pytest.mark.parametrize("voter", ["rebooted", "new", "lagging"])
def test_job_survives_the_copy_of_a_damaged_leader(tmp_path, small_input, voter, damage):
    with MachineCluster(tmp_path, 2 if voter == "new" else 3) as cluster:
        job = start_with_job(cluster, small_input)
        if voter == "new":
            cluster.run_operator("add", cluster.get_host(2), *cluster.options)
            cluster.node_count = 3
        damage_leader(cluster, DAMAGES[damage], KEPT_ENTRY_COUNT if voter == "lagging" else 0)
        if voter == "rebooted":
            cluster.simulate_reboot(2)
        cluster.start_processes([2])
        assert_keeps_job(cluster, *job)


@pytest.mark.parametrize("damage", ["job_id", "missing_job"])
def test_job_survives_the_copy_of_the_only_running_voter(tmp_path, small_input, damage):
    with MachineCluster(tmp_path, 3) as cluster:
        job = start_with_job(cluster, small_input)
        leader = damage_leader(cluster, DAMAGES[damage], KEPT_ENTRY_COUNT)
        cluster.stop_processes([1 - leader])
        cluster.start_processes([2])
        assert_keeps_job(cluster, *job)


@pytest.mark.parametrize("damage", ["job_id", "missing_job"])
def test_job_survives_the_copy_to_a_paused_voter(tmp_path, small_input, damage):
    with MachineCluster(tmp_path, 3) as cluster:
        job = start_with_job(cluster, small_input)
        os.killpg(cluster.processes[2].pid, signal.SIGSTOP)
        append_log_entries(cluster, 0, KEPT_ENTRY_COUNT + 1500)  # Its sockets can buffer 512 messages.
        damage_member(cluster, 0, DAMAGES[damage])
        member_id = wait_until(lambda: cluster.call_etcd(0, "maintenance/status", {}))["header"]["member_id"]

        def transfer_leadership():
            cluster.call_etcd(1, "maintenance/transfer-leadership", {"targetID": member_id}, 5)
            return find_leader(cluster, [0])

        wait_until(transfer_leadership)
        os.killpg(cluster.processes[2].pid, signal.SIGCONT)
        assert_keeps_job(cluster, *job)


@pytest.mark.parametrize("voter", ["restarted", "rebooted", "lagging"])
def test_voter_returns_beside_a_damaged_follower(tmp_path, small_input, voter):
    with MachineCluster(tmp_path, 3) as cluster:
        needs_copy = voter == "lagging"
        job = start_with_job(cluster, small_input,
                             SNAPSHOT_ENTRY_COUNT if needs_copy else DEFAULT_SNAPSHOT_ENTRY_COUNT)
        leader = stop_last_voter(cluster, KEPT_ENTRY_COUNT if needs_copy else KEPT_ENTRY_COUNT // 2)
        damage_member(cluster, 1 - leader, DAMAGES["job_id"])
        if voter == "rebooted":
            cluster.simulate_reboot(2)
        cluster.start_processes([2])
        assert_keeps_job(cluster, *job)


def test_symbol_names_survive_the_copy_of_a_damaged_leader(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # `submit` writes a symbol table there.
    input_file = tmp_path / "input.att"
    input_file.write_text("0\t1\talpha\talpha\n1\t2\tbeta\tbeta\n2\n")
    with MachineCluster(tmp_path, 3) as cluster:
        job = start_with_job(cluster, input_file)
        damage_leader(cluster, lambda content: content.replace(SYMBOLS_PREFIX, b"job/symbols/joc"),
                      key=b"scrubbed/" + SYMBOLS_PREFIX)
        cluster.simulate_reboot(2)
        cluster.start_processes([2])
        assert_keeps_job(cluster, *job)
        (tmp_path / "job.syms").unlink(missing_ok=True)
        cluster.run("download", "job", "-o", tmp_path / "result.att")
        assert "alpha" in (tmp_path / "result.att").read_text()
