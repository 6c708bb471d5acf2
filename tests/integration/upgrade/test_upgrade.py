"""Starts this program on the data that each release wrote. make_release_fixture.py records that data."""

import json
import subprocess
from contextlib import ExitStack

import pytest
from make_release_fixture import (CREATED_JOB_ID, FURTHER_STATES, INPUTS, NODE_COUNT, TABLE_JOB_STATES,
                                  hash_download)
from support.earlier_releases import MISSING_BINARY_MESSAGE, RELEASES, find_release_binary
from support.local_cluster import BINARY, run_program, wait_until
from support.recorded_cluster import INTACT_DISK_STATE, restore_cluster
from support.reference_digest import compute_digest
from support.reference_shards import Records, encode_shard


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # A client writes JOB.syms there.


def read_version(binary):
    return run_program(binary, "--version").split()[1]


def check_recorded_jobs(cluster):
    recorded = cluster.directory.with_name("recorded")
    assert hash_download(cluster, "complete") == (recorded / "download.sha256").read_text()
    cluster.run("upload", "uploading", recorded / "uploading/1.dfa.zst")
    cluster.run("submit", "uploading", exit_code=2)
    cluster.run("generate", *INPUTS["uploading"], "-o", recorded / "input.dfa")
    cluster.run("submit", "uploading", *cluster.make_digest_option(recorded / "input.dfa"))
    for name, digest in json.loads((recorded / "digests.json").read_text()).items():
        status = cluster.run_json("wait", name)
        assert (status["state"], status["digest"]) == ("complete", digest), name
        assert status["attempt"] <= (2 if name == "running" else 1), name
        # The first attempt had committed a round. The second may recover again, as when the job grows.
        resumed_rounds = [recovery["resumed_from_round"] for recovery in status["recoveries"]]
        assert status["attempt"] == 1 or 0 in resumed_rounds, name
        output = recorded / f"{name}.dfa"
        cluster.run("download", name, "-o", output)
        assert compute_digest(output, status["digest_formula"]) == digest, name
    if (recorded / "further").exists():
        check_further_jobs(cluster)
    if (recorded / "tables").exists():
        check_table_jobs(cluster)


def check_result(cluster, name, input_path):
    """`verify` also compares the symbol names of the two files."""
    output = cluster.directory.with_name(name + (".att" if input_path.suffix == ".att" else ".dfa"))
    cluster.run("download", name, "-o", output)
    assert cluster.run_json("verify", "--input", input_path, "--output", output)["verified"], name


def check_further_jobs(cluster):
    inputs = cluster.directory.with_name("recorded") / "further"
    states = {job["name"]: job["state"] for job in cluster.run_json("jobs")
              if job["name"] not in INPUTS | TABLE_JOB_STATES}
    assert states == FURTHER_STATES
    cluster.run("status", "deleted", exit_code=2)
    assert cluster.run_json("upload", "uploading-members", inputs / "members/1.dfa")["sent_bytes"] == 0
    assert cluster.run_json("upload", "interrupted", inputs / "interrupted.dfa.zst")["skipped_bytes"] > 0
    for name, file_name in (("named", "named.att"), ("members", "members"), ("reused", "members")):
        check_result(cluster, name, inputs / file_name)
    for name, file_name in (("uploading-members", "members"), ("interrupted", "interrupted.dfa.zst"),
                            ("members", "members"), ("named", "named.att"), ("deleted", "named.att")):
        path = inputs / file_name
        cluster.run("submit", name, path, *cluster.make_digest_option(path), "--wait")
        check_result(cluster, name, path)


def check_table_jobs(cluster):
    """Compares each output with that of `minimize`."""
    def read_outputs(command, *inputs):
        prefix = "--" if command == "download" else "--output-"
        paths = [directory / name for name in ("output.dfa", "output.map", "rules.csv", "bytes.csv")]
        cluster.run(command, *inputs, "-o", paths[0], "--state-map", paths[1],
                    f"{prefix}label-table", paths[2], f"{prefix}byte-classes", paths[3])
        return [path.read_bytes() for path in paths]

    directory = cluster.directory.with_name("recorded") / "tables"
    shards, classes = directory / "shards", directory / "classes.csv"
    cluster.run("upload", "created", shards / "worker-1.shard", "--job-id", CREATED_JOB_ID)
    cluster.run("submit", "created", "--job-id", CREATED_JOB_ID, "--byte-classes", classes)
    cluster.run("submit", "shards", shards, "--byte-classes", classes)
    expected = read_outputs("minimize", directory / "input.dfz")
    assert read_outputs("download", "tables") == expected
    cluster.run("minimize", shards, "-o", directory / "output.dfa", "--state-map", directory / "output.map")
    expected[1] = (directory / "output.map").read_bytes()  # It has the IDs of the shard files.
    for name in ("shards", "queued-shards", "created"):
        cluster.run("wait", name)
        assert read_outputs("download", name) == expected, name


def list_node_states(cluster, node_id):
    """Returns (version, healthy, standby) of each node as `node_id` sees them, or nothing while it starts."""
    try:
        report = json.loads(cluster.send_request("GET", "/v1/cluster", node_id=node_id).body)
    except OSError:
        return None
    return [(node.get("version"), node["healthy"], node["standby"]) for node in report["nodes"]]


@pytest.mark.parametrize("release", RELEASES)
def test_jobs_of_a_release_continue(tmp_path, release):
    with restore_cluster(tmp_path, release) as cluster:
        scratch_pattern = "node-*/data/fragments/*-1-*.pack"  # Retention::kScratch: logs and certificates.
        assert any(cluster.directory.glob(scratch_pattern))
        cluster.start_nodes()
        check_recorded_jobs(cluster)
        has_current_engine = RELEASES.index(release) >= RELEASES.index("0.5.0")
        assert cluster.run_json("status", "running")["attempt"] == (1 if has_current_engine else 2)
        wait_until(lambda: not any(cluster.directory.glob(scratch_pattern)))
        assert list_node_states(cluster, 0) == [(read_version(BINARY), True, False)] * NODE_COUNT
        table = cluster.run("cluster", "status", exit_code=None).stdout
        assert table.count(f" {read_version(BINARY)} ") == NODE_COUNT


def test_input_without_a_recorded_hash_is_not_taken_for_another(tmp_path):
    def generate_input(name, *options):
        path = tmp_path / f"{name}.dfa"
        cluster.run("generate", *INPUTS[name], *options, "-o", path)
        return path

    def change_last_target(path):
        content = path.read_bytes()
        path.write_bytes(content[:-4] + bytes([content[-4] == 0, 0, 0, 0]))
        return path

    with restore_cluster(tmp_path, "0.1.0") as cluster:
        cluster.start_nodes()
        cluster.run("submit", "queued", change_last_target(generate_input("queued")), exit_code=2)
        assert "0.1.0" in cluster.run("submit", "complete", generate_input("complete"), exit_code=2).stderr
        assert cluster.run_json("status", "complete")["input_digest"] is None
        small_input = tmp_path / "small.dfa"
        cluster.run("generate", "random", "--states", 7, "-o", small_input)
        cluster.run("upload", "complete", small_input, exit_code=2)
        download = ("download", "complete", "-o", tmp_path / "result.dfa")
        cluster.run(*download, exit_code=2)
        cluster.run(*download, "--expect-input-digest", cluster.run_json("status", "complete")["digest"])

        other_part = change_last_target(generate_input("uploading", "--part", "0/2"))
        assert "other rows" in cluster.run("upload", "uploading", other_part, exit_code=2).stderr
        parts = [generate_input("uploading", "--part", "0/2"), tmp_path / "recorded/uploading/1.dfa.zst"]
        assert cluster.run_json("upload", "uploading", parts[0])["sent_bytes"] == 0
        status = cluster.run_json("submit", "uploading", *parts, *cluster.make_digest_option(*parts))
        assert status["input_digest"] == cluster.run_json("info", *parts)["digest"]


class MixedCluster:
    """Runs each node of a recorded cluster with the program of its release, or with this one."""

    def __init__(self, stack, directory, release):
        self.old_binary = find_release_binary(release) or pytest.skip(MISSING_BINARY_MESSAGE)
        self.cluster = stack.enter_context(restore_cluster(directory, release))
        self._stack = stack
        self._processes: dict[int, subprocess.Popen] = {}

    def restart_node(self, node_id, binary):
        if node_id in self._processes:
            self._processes[node_id].terminate()
            self._processes[node_id].wait()
        command = [binary, "node", "--config", self.cluster.directory / f"node-{node_id}/node.toml"]
        self._processes[node_id] = self._stack.enter_context(subprocess.Popen(command))
        self._stack.callback(self._processes[node_id].kill)

    def is_admitted(self, node_id):
        path = self.cluster.directory / f"node-{node_id}/run/records-seal.json"
        return path.exists() and json.loads(path.read_text())["disk"] == INTACT_DISK_STATE

    def wait_for_states(self, *expected):
        wait_until(lambda: list_node_states(self.cluster, 0) == list(expected))


def test_node_beside_release_0_3_0_refuses_requests_and_names_the_upgrade_step(tmp_path):
    old = ("0.3.0", True, False)
    with ExitStack() as stack:
        nodes = MixedCluster(stack, tmp_path, "0.3.0")
        for node_id in range(NODE_COUNT):
            nodes.restart_node(node_id, nodes.old_binary)
        nodes.cluster.run("status", "complete")
        nodes.restart_node(0, BINARY)
        nodes.wait_for_states((read_version(BINARY), False, True), old, old)
        wait_until(lambda: b"Stop all nodes" in nodes.cluster.send_request("GET", "/v1/cluster").body)
        assert nodes.cluster.send_request("DELETE", "/v1/jobs/complete").status == 503


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_upgraded_nodes_are_on_standby_until_the_last_old_node_stops(tmp_path, release):
    version = read_version(BINARY)
    old, standby, new = (release, True, False), (version, False, True), (version, True, False)
    with ExitStack() as stack:
        nodes = MixedCluster(stack, tmp_path, release)
        for node_id in range(NODE_COUNT):
            nodes.restart_node(node_id, nodes.old_binary)
        nodes.cluster.run("status", "complete")
        nodes.restart_node(0, BINARY)
        nodes.wait_for_states(standby, old, old)
        for _ in range(5):  # The first answer comes from a random node.
            table = nodes.cluster.run("cluster", "status", exit_code=None).stdout
            assert [row.split()[2] for row in table.splitlines()[1:4]] == [version, release, release]
        assert nodes.cluster.send_request("DELETE", "/v1/jobs/complete").status == 503
        recovery = nodes.cluster.run("cluster", "recover", "--directory", nodes.cluster.directory,
                                     "--accept-data-loss", exit_code=1)
        assert "finish the upgrade" in recovery.stderr
        if release == "0.4.0":
            (tmp_path / "a.shard").write_bytes(encode_shard(Records(1, 0, 1)))
            assert "finish its upgrade" in nodes.cluster.run("upload", "a", "a.shard", exit_code=1).stderr
        nodes.restart_node(1, BINARY)
        nodes.wait_for_states(standby, standby, old)
        nodes.restart_node(2, BINARY)
        nodes.wait_for_states(new, new, new)
        check_recorded_jobs(nodes.cluster)


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0", "0.5.0"])
def test_old_node_in_an_upgraded_cluster_gets_no_work(tmp_path, release):
    new = (read_version(BINARY), True, False)
    with ExitStack() as stack:
        nodes = MixedCluster(stack, tmp_path, release)
        for node_id in range(NODE_COUNT):
            nodes.restart_node(node_id, BINARY)
        nodes.wait_for_states(new, new, new)
        # The other two are a majority only once their new stores of records are admitted.
        wait_until(lambda: nodes.is_admitted(0) and nodes.is_admitted(1))
        nodes.restart_node(2, nodes.old_binary)
        check_recorded_jobs(nodes.cluster)
        nodes.wait_for_states(new, new, (release, False, True))
        nodes.restart_node(2, BINARY)
        nodes.wait_for_states(new, new, new)
