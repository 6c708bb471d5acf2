"""What jobs store in etcd, how many transactions they take, and what deletes their fragments."""

import base64
import json
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from support.api_requests import list_first_states
from support.local_cluster import wait_until
from support.machine_cluster import MachineCluster
from support.part_files import write_single_state_parts
from support.pause_points import JobPause


@pytest.fixture
def machines(tmp_path):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        yield cluster


def select_gateway(cluster, workers=()):
    """Returns a node that neither coordinates nor computes, and the options that send all requests to it."""
    coordinator = cluster.run_json("cluster", "status")["coordinator"]
    node_id = min(set(range(cluster.node_count)) - {coordinator, *workers})
    cluster.write_client_config(cluster.root / "gateway.toml", cluster.get_address(node_id))
    return node_id, ["--config", cluster.root / "gateway.toml"]


def count_transactions(cluster, node_id):
    metrics = cluster.send_request("GET", "/metrics", node_id=node_id).body.decode()
    return float(re.search(r"^dfamin_etcd_transactions_total (\S+)", metrics, re.M)[1])


def read_prefix(cluster, prefix):
    """Returns etcd's revision, and the values of the keys with `prefix`."""
    key, range_end = (base64.b64encode(prefix.encode() + suffix).decode() for suffix in (b"", b"\xff"))
    reply = cluster.call_etcd(0, "kv/range", {"key": key, "range_end": range_end})
    values = [base64.b64decode(entry["value"]) for entry in reply.get("kvs", [])]
    return int(reply["header"]["revision"]), values


def list_packs(cluster, job_id):
    return list(cluster.root.glob(f"machine-*/data/fragments/{job_id}-*.pack"))


@pytest.mark.parametrize("client_count", [1, 40])
def test_upload_takes_at_most_one_write_and_no_read_of_its_node(machines, tmp_path, client_count):
    upload_count = 40
    first_part, *parts = write_single_state_parts(tmp_path, range(upload_count + 1), upload_count + 1)
    node_id, gateway = select_gateway(machines)
    job = ["job", "--job-id", machines.run_json("create", "job")["job_id"], *gateway]
    machines.run("upload", *job, first_part)
    transaction_count, revision = count_transactions(machines, node_id), read_prefix(machines, "job/part/")[0]

    with ThreadPoolExecutor(client_count) as pool:
        list(pool.map(lambda part: machines.run("upload", *job, part), parts))

    assert count_transactions(machines, node_id) == transaction_count
    # An upload that takes over a second also saves its receipt.
    assert read_prefix(machines, "job/part/")[0] - revision < 2 * upload_count
    assert machines.run_json("submit", *job, "--wait")["state"] == "complete"


def test_status_of_a_queued_job_takes_no_transaction_of_its_node(machines, small_input):
    names = [f"queued-{index}" for index in range(5)]
    with JobPause("blocker") as pause:
        machines.run("submit", "blocker", small_input, "--workers", 1)
        node_id, gateway = select_gateway(machines, pause.wait_until_reached(machines)["workers"])
        for name in names:
            machines.run("submit", name, small_input, "--workers", 3)
        # The node's mirror has every job once it has reported the last one.
        machines.run("status", names[-1], *gateway)
        transaction_count = count_transactions(machines, node_id)
        for position, name in enumerate(names, 1):
            status = machines.run_json("status", name, *gateway)
            assert status["queue_position"] == position
            target = f"/v1/jobs/{name}/wait?revision={status['revision']}&timeout_ms=600"
            assert json.loads(machines.send_request("GET", target, node_id=node_id).body)["state"] == "queued"
        assert count_transactions(machines, node_id) == transaction_count

        # Each of these changes goes through another node, and shows in the next status.
        for index, name in enumerate(names[:3], 1):
            machines.run("cancel" if index == 2 else "delete", name)
            assert machines.run_json("status", names[-1], *gateway)["queue_position"] == len(names) - index
        machines.run("submit", names[-1], "--expect-input-digest", "0" * 16, exit_code=2)
        assert machines.run_json("status", names[-1], *gateway)["refused_submission"]


def test_uploads_survive_the_failure_of_the_coordinator(machines, tmp_path):
    parts = write_single_state_parts(tmp_path, range(30), 30)
    job = ["job", "--job-id", machines.run_json("create", "job")["job_id"]]
    coordinator = machines.run_json("cluster", "status")["coordinator"]
    for part in parts[:5]:
        machines.run("upload", *job, part)
    with ExitStack() as stack:
        uploads = [stack.enter_context(machines.start_process("upload", *job, part)) for part in parts]
        wait_until(lambda: len(read_prefix(machines, "job/part/")[1]) > 5)
        machines.stop_processes([coordinator], signal.SIGKILL)
        assert [upload.wait() for upload in uploads] == [0] * len(parts)
    machines.run("submit", *job, *machines.make_digest_option(*parts), "--wait")


def test_names_and_members_stay_out_of_etcd_and_outlive_the_input(machines, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # `submit` saves named.syms there.
    names = [f"symbol-{index:0200}" for index in range(200)]
    (tmp_path / "named.att").write_text("".join(f"0 1 {name}\n" for name in names) + "1\n")
    parts = write_single_state_parts(tmp_path, range(300), 300)
    job_ids = [machines.run_json("submit", name, *inputs, "--wait")["job_id"]
               for name, inputs in [("named", [tmp_path / "named.att"]), ("grouped", parts)]]
    wait_until(lambda: all("-2-" in pack.name for job_id in job_ids for pack in list_packs(machines, job_id)))

    assert max(map(len, read_prefix(machines, "job/")[1])) < 1000
    machines.stop_processes([0])
    (tmp_path / "output").mkdir()
    machines.run("download", "named", "-o", tmp_path / "output/named.att")
    assert all(name in (tmp_path / "output/named.att").read_text() for name in names)
    machines.run("upload", "grouped", parts[7], parts[299])
    machines.start_all()
    assert list_first_states(machines, "grouped", "first_state=250&limit=20") == list(range(250, 270))


def test_fragments_without_a_record_stay_until_the_operator_deletes_them(machines, tmp_path, small_input):
    (tmp_path / "other").mkdir()
    with MachineCluster(tmp_path / "other", 1) as other:
        other.start_all()
        other.run("upload", "forgotten", small_input)
        job_id = other.run_json("status", "forgotten")["job_id"]
        other.stop_processes([0])
        for pack in list_packs(other, job_id):
            pack.rename(machines.get_machine(1) / "data/fragments" / pack.name)
    packs = list_packs(machines, job_id)
    assert packs
    machines.wait_for_problem(str(job_id))

    deleted_id, kept_id = (machines.run_json("submit", name, small_input, "--wait")["job_id"]
                           for name in ("deleted", "kept"))
    machines.run("delete", "deleted")
    wait_until(lambda: not list_packs(machines, deleted_id))
    assert list_packs(machines, job_id) == packs
    assert "belongs to job kept" in machines.run("delete-fragments", kept_id, exit_code=2).stderr

    machines.run("delete-fragments", job_id)
    wait_until(lambda: not list_packs(machines, job_id))
    assert not any("without a job record" in problem
                   for problem in machines.run_json("cluster", "status")["problems"])
    machines.run("download", "kept", "-o", tmp_path / "result.dfa")
