"""etcd's leader sends its database to a member that joins or lags. A damaged one must not be copied."""

import base64
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from local_cluster import wait_until
from machine_cluster import MachineCluster
from test_cluster_history import assert_downloads, complete_job
from test_damaged_member import DAMAGES
from test_known_membership_issues import mark_known_issue

SNAPSHOT_ENTRY_COUNT = 100  # After its first snapshot, a leader sends its database to each new member.
DEFAULT_SNAPSHOT_ENTRY_COUNT = 10000
KEPT_ENTRY_COUNT = 5000  # For a lagging member.
CONNECTION_COUNT = 20
JOB_KEY = b"mirrored/job/job"
SYMBOLS_PREFIX = b"job/symbols/job/"


def append_log_entries(cluster, node_id, entry_count):
    def write_keys(_):
        with closing(cluster.open_etcd_connection(node_id)) as connection:
            written_count = 0
            while written_count * CONNECTION_COUNT < entry_count:
                connection.request("POST", "/v3/kv/put", '{"key": "eA=="}')
                written_count += b'"revision"' in connection.getresponse().read()

    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        list(executor.map(write_keys, range(CONNECTION_COUNT)))


def find_leader(cluster, node_ids=None):
    """Returns a list with the node ID of the leader, or an empty one."""
    statuses = {node_id: cluster.call_etcd(node_id, "maintenance/status", {})
                for node_id in node_ids or cluster.processes}
    return [node_id for node_id, status in statuses.items()
            if status and status.get("leader") == status["header"]["member_id"]]


def read_job_record(cluster, node_id, key=JOB_KEY):
    """Returns the entries of the node's own member that start with `key`, or False if it does not answer."""
    request = {"key": base64.b64encode(key).decode(), "range_end": base64.b64encode(key + b"~").decode()}
    reply = cluster.call_etcd(node_id, "kv/range", request, 5)
    return reply and {"kvs": [(entry["key"], entry["create_revision"]) for entry in reply.get("kvs", [])]}


def start_with_job(cluster, input_file, snapshot_entry_count=SNAPSHOT_ENTRY_COUNT):
    """Returns the digest and the record of a complete job."""
    etcd_binary = cluster.root / "etcd-with-snapshots"
    etcd_binary.write_text(f'#!/bin/sh\nexec etcd "$@" --snapshot-count={snapshot_entry_count}\n')
    etcd_binary.chmod(0o700)
    for config_file in cluster.directory.glob("node-*/node.toml"):
        config_file.write_text(config_file.read_text().replace("'etcd'", f"'{etcd_binary}'"))
    cluster.start_all()
    _, digest = complete_job(cluster, "job", input_file)
    return digest, wait_until(lambda: read_job_record(cluster, cluster.node_count - 1))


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


def start_last_voter(cluster):
    """Returns the job record of node 2, or False if the node keeps its member stopped."""
    cluster.start_processes([2])
    result = wait_until(lambda: read_job_record(cluster, 2) or "which it would copy" in cluster.read_log(2))
    return False if result is True else result


@pytest.mark.parametrize("damage", ["job_id", "missing_job"])
def test_rebooted_voter_does_not_copy_a_damaged_leader(tmp_path, small_input, damage):
    with MachineCluster(tmp_path, 3) as cluster:
        digest, record = start_with_job(cluster, small_input)
        damage_leader(cluster, DAMAGES[damage])
        cluster.simulate_reboot(2)
        cluster.start_processes([2])
        assert wait_until(lambda: read_job_record(cluster, 2)) == record
        assert_downloads(cluster, "job", digest)


@pytest.mark.parametrize("is_new", [True, False], ids=["new", "lagging"])
def test_voter_that_needs_a_copy_waits_while_two_databases_differ(tmp_path, small_input, is_new):
    with MachineCluster(tmp_path, 2 if is_new else 3) as cluster:
        _, record = start_with_job(cluster, small_input)
        if is_new:
            cluster.run_operator("add", cluster.get_host(2), *cluster.options)
        damage_leader(cluster, DAMAGES["job_id"], 0 if is_new else KEPT_ENTRY_COUNT)
        assert start_last_voter(cluster) in (False, record)


def test_voter_with_a_small_lag_does_not_copy_a_damaged_leader_that_has_restarted(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        _, record = start_with_job(cluster, small_input)
        stop_last_voter(cluster, 0)
        cluster.stop_processes([0, 1], signal.SIGTERM)
        cluster.start_processes([0, 1])  # Their members load no log entry from before their snapshots.
        wait_until(lambda: all(read_job_record(cluster, node_id) for node_id in (0, 1)))
        damage_leader(cluster, DAMAGES["job_id"])
        assert start_last_voter(cluster) in (False, record)


@pytest.mark.parametrize("is_rebooted", [False, True], ids=["restarted", "rebooted"])
def test_voter_that_needs_no_copy_returns_beside_a_damaged_follower(tmp_path, small_input, is_rebooted):
    with MachineCluster(tmp_path, 3) as cluster:
        digest, record = start_with_job(cluster, small_input, DEFAULT_SNAPSHOT_ENTRY_COUNT)
        damage_member(cluster, 1 - stop_last_voter(cluster, KEPT_ENTRY_COUNT // 2), DAMAGES["job_id"])
        if is_rebooted:
            cluster.simulate_reboot(2)
        assert start_last_voter(cluster) == record
        assert_downloads(cluster, "job", digest)


def test_rebooted_voter_does_not_copy_damaged_symbol_names(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # `submit` writes a symbol table there.
    input_file = tmp_path / "input.att"
    input_file.write_text("0\t1\talpha\talpha\n1\t2\tbeta\tbeta\n2\n")
    with MachineCluster(tmp_path, 3) as cluster:
        start_with_job(cluster, input_file)
        for index in range(10):  # Their names precede those of the job, and fill a page of the check.
            complete_job(cluster, f"earlier-{index}", input_file)
        record = wait_until(lambda: read_job_record(cluster, 2, SYMBOLS_PREFIX))
        damage_leader(cluster, lambda content: content.replace(SYMBOLS_PREFIX, b"job/symbols/joc/"),
                      key=SYMBOLS_PREFIX)
        cluster.simulate_reboot(2)
        cluster.start_processes([2])
        assert wait_until(lambda: read_job_record(cluster, 2, SYMBOLS_PREFIX)) == record


@mark_known_issue("no second database shows the damage, and the quorum needs the lagging voter")
def test_lagging_voter_does_not_copy_the_only_running_voter_if_that_is_damaged(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        _, record = start_with_job(cluster, small_input)
        leader = damage_leader(cluster, DAMAGES["job_id"], KEPT_ENTRY_COUNT)
        cluster.stop_processes([1 - leader])
        cluster.start_processes([2])
        if wait_until(lambda: read_job_record(cluster, 2)) != record:
            pytest.fail("two members have the damaged record")


@mark_known_issue("nothing shows which of two databases is damaged, so the lagging voter copies neither")
def test_voter_that_needs_a_copy_returns_beside_a_damaged_follower(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        _, record = start_with_job(cluster, small_input)
        damage_member(cluster, 1 - stop_last_voter(cluster, KEPT_ENTRY_COUNT), DAMAGES["job_id"])
        if not (returned_record := start_last_voter(cluster)):
            assert "node 2" in cluster.wait_for_problem("etcd databases of other voters differ")
            pytest.fail("the member stays stopped")
        assert returned_record == record


@mark_known_issue("a running member accepts the leader's database without a check")
def test_paused_voter_does_not_copy_a_damaged_leader(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        _, record = start_with_job(cluster, small_input)
        os.killpg(cluster.processes[2].pid, signal.SIGSTOP)
        append_log_entries(cluster, 0, KEPT_ENTRY_COUNT + 1500)  # Its sockets can buffer 512 messages.
        damage_member(cluster, 0, DAMAGES["job_id"])
        member_id = wait_until(lambda: cluster.call_etcd(0, "maintenance/status", {}))["header"]["member_id"]

        def transfer_leadership():
            cluster.call_etcd(1, "maintenance/transfer-leadership", {"targetID": member_id}, 5)
            return find_leader(cluster, [0])

        wait_until(transfer_leadership)
        os.killpg(cluster.processes[2].pid, signal.SIGCONT)
        if wait_until(lambda: read_job_record(cluster, 2)) != record:
            pytest.fail("two members have the damaged record")
