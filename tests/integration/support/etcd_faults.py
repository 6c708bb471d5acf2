"""Damages, deletes and restores the etcd databases of a `MachineCluster`."""

import base64
import re
import shutil
import signal
import socket
from contextlib import closing

from .cluster_steps import replace_directory
from .local_cluster import wait_until
from .machine_cluster import edit_state_file

RECORD = b"\x0a\x10mirrored/job/job"
PARTS = "job/part/job/"
LOST_REVISION_COUNT = 100


def find_leader(cluster, node_ids=None):
    """Returns a list with the node ID of the leader, or an empty one."""
    statuses = {node_id: cluster.call_etcd(node_id, "maintenance/status", {})
                for node_id in node_ids or cluster.processes}
    return [node_id for node_id, status in statuses.items()
            if status and status.get("leader") == status["header"]["member_id"]]


def flip_last_bit(match):
    return match[0][:-1] + bytes([match[0][-1] ^ 1])


def raise_revision(content):
    newest_key = max(re.findall(rb"\x00{7}[^\x00]_\x00{7}.", content, re.S))
    return content.replace(newest_key, newest_key[:5] + b"\x10" + newest_key[6:])


DAMAGES = {
    "high_revision": raise_revision,
    "missing_job": lambda content: content.replace(RECORD, RECORD.replace(b"m", b"l")),
    "job_id": lambda content: re.sub(RECORD + rb"\x10.", flip_last_bit, content, flags=re.S),
    "job_revision": lambda content: re.sub(RECORD + rb"\x10.\x18.", flip_last_bit, content, flags=re.S),
    "missing_part": lambda content: content.replace(b"job/part/job/", b"job/pars/job/"),
}


def make_range(prefix):
    return {"key": base64.b64encode(prefix.encode()).decode(),
            "range_end": base64.b64encode(prefix.encode() + b"~").decode()}


def damage_all_databases(cluster, lost_prefixes=(), old_entries=()):
    operations = [*({"request_delete_range": make_range(prefix)} for prefix in lost_prefixes),
                  *({"request_put": entry} for entry in old_entries)]
    assert cluster.call_etcd(min(cluster.processes), "kv/txn", {"success": operations})


def occupy_etcd_port(cluster, node_id):
    return socket.create_server((cluster.get_host(node_id), 7403))


def raise_etcd_revision(cluster, revision_count):
    for _ in range(revision_count):
        wait_until(lambda: cluster.call_etcd(0, "kv/put", {"key": "eA=="}))


def save_databases(cluster):
    """Restarts the nodes, and lets etcd get well ahead of the copies."""
    cluster.stop_processes(cluster.processes, signal.SIGTERM)
    for node_id in range(cluster.node_count):
        replace_directory(cluster.get_machine(node_id) / "data/etcd", cluster.root / f"database-{node_id}")
    cluster.start_processes(range(cluster.node_count))
    raise_etcd_revision(cluster, LOST_REVISION_COUNT)
    cluster.start_all()


def hide_restoration(machine):
    """Renews the seal, as after a rollback that `no_disk_rollback` has wrongly ruled out."""
    for path in machine.glob("data/etcd/member/wal/*.wal"):
        path.touch()
    status = (machine / "data/etcd/seal").stat()
    with edit_state_file(machine / "run/seal.json") as seal:
        seal.update(identity=[status.st_ino, *divmod(status.st_ctime_ns, 10**9)], log_end=None)


def restore_directories(cluster):
    cluster.stop_processes(cluster.processes)
    for node_id in range(cluster.node_count):
        replace_directory(cluster.root / f"database-{node_id}", cluster.get_machine(node_id) / "data/etcd")
        hide_restoration(cluster.get_machine(node_id))


def write_key_to_database(cluster, node_id, key):
    """Returns once the member has committed `key` to its database file. The file contains the key earlier,
    before the write of the page that makes the transaction valid."""
    assert cluster.call_etcd(node_id, "kv/put", {"key": base64.b64encode(key).decode()})
    with closing(cluster.open_etcd_connection(node_id)) as connection:
        connection.request("POST", "/v3/maintenance/snapshot", "{}")  # Commits, and adds no log entry.
        assert b'"blob"' in connection.getresponse().read()
    assert key in (cluster.get_machine(node_id) / "data/etcd/member/snap/db").read_bytes()


def destroy_etcd(cluster):
    """Kills the nodes, and deletes all etcd databases."""
    cluster.stop_processes(cluster.processes)
    for directory in cluster.root.glob("machine-*/data/etcd"):
        shutil.rmtree(directory)
