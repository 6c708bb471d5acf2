"""Faults around the upgrade from 0.4.0 and earlier, when only etcd has the job records."""

import base64
import bisect
import os
import re
import shutil
import signal
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from support.cluster_steps import replace_directory
from support.earlier_releases import MISSING_BINARY_MESSAGE, find_release_binary
from support.etcd_faults import flip_last_bit, occupy_etcd_port, raise_etcd_revision, write_key_to_database
from support.job_steps import assert_downloads, list_jobs
from support.local_cluster import BINARY, PROJECT_DIRECTORY, run_program, wait_until
from support.machine_cluster import MachineCluster
from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

OLD_BINARY = find_release_binary("0.4.0")
PLACEMENT_KEY = b"mirrored/storage/placement"
pytestmark = pytest.mark.skipif(not OLD_BINARY, reason=MISSING_BINARY_MESSAGE)


def start_old_release(cluster, binary=OLD_BINARY):
    shutil.rmtree(cluster.directory)
    run_program(binary, "cluster", "init", "--hosts", cluster.root / "hosts.txt", "--directory",
                cluster.directory, *cluster.options)
    cluster.node_binary = binary
    cluster.start_all()


def run_old_operator(cluster, command, *arguments):
    run_program(cluster.node_binary, "cluster", command, "--directory", cluster.directory,
                *map(str, arguments))


def complete_old_job(cluster, name, input_file, binary=OLD_BINARY):
    run_program(binary, "submit", name, input_file, "--wait", env=cluster.environment)


def assert_has_job(cluster, name):
    assert_downloads(cluster, name, cluster.run_json("status", name)["digest"])


def wait_for_results(cluster, *names):
    """Until they are rescued, the jobs are absent or unfinished. One answer must have all of them."""
    wait_until(lambda: {name for name, (_, state) in list_jobs(cluster).items() if state == "complete"}
               >= set(names))
    for name in names:
        assert_has_job(cluster, name)


@contextmanager
def assert_jobs_stay_present(cluster, names, node_ids):
    """Polls each node during the block and once after it. A node may be unavailable, but must deny no job."""
    has_ended = threading.Event()

    def poll_node(node_id):
        is_last_poll = False
        while not is_last_poll:
            is_last_poll = has_ended.wait(0.05)
            for name in names:
                assert cluster.get_job_code(name, node_id) in (0, 200, 503), f"node {node_id} denies {name}"

    with ThreadPoolExecutor(len(node_ids)) as executor:
        polls = [executor.submit(poll_node, node_id) for node_id in node_ids]
        try:
            yield
        finally:
            has_ended.set()
    for poll in polls:
        poll.result()
    for name in names:
        assert_has_job(cluster, name)


def wait_for_discarded_databases(cluster):
    wait_until(lambda: not list(cluster.root.glob("machine-*/data/etcd-discarded.db")))


def upgrade_fork(cluster):
    cluster.node_binary = BINARY
    cluster.start_processes([0])
    wait_until(lambda: cluster.get_job_code("job", 0) == 404)


def upgrade_fork_with_later_voter_list(cluster):
    """The old release first runs node 0, whose voter list gets a higher revision than that of the others."""
    cluster.start_processes([0])
    request = {"key": base64.b64encode(b"mirrored/cluster/v1/voters").decode()}
    request["value"] = wait_until(lambda: cluster.call_etcd(0, "kv/range", request))["kvs"][0]["value"]
    min_revision = 2 * max(cluster.read_saved_revision(node_id) for node_id in (1, 2))
    wait_until(lambda: cluster.call_etcd(0, "kv/put", request) and get_revision(cluster, 0) > min_revision)
    wait_until(lambda: cluster.read_saved_revision(0) > min_revision)
    cluster.stop_processes([0], signal.SIGTERM)
    upgrade_fork(cluster)


def upgrade_fork_and_reboot_others(cluster):
    upgrade_fork(cluster)
    wait_until(lambda: cluster.count_rebuilds() and cluster.get_job_code("job", 0) == 404)
    for node_id in (1, 2):
        cluster.simulate_reboot(node_id)


@pytest.mark.parametrize("start_fork", [
    upgrade_fork, upgrade_fork_with_later_voter_list, upgrade_fork_and_reboot_others,
], ids=["migrated", "higher_revision", "rebuilt"])
def test_migrated_node_from_before_the_growth_erases_no_later_voter(tmp_path, small_input, start_fork):
    with MachineCluster(tmp_path, 1) as cluster:
        start_old_release(cluster)
        cluster.stop_processes([0], signal.SIGTERM)
        shutil.copytree(cluster.get_machine(0), tmp_path / "image", ignore=shutil.ignore_patterns("formed-*"))
        cluster.start_all()
        cluster.grow_to(3)
        complete_old_job(cluster, "job", small_input)
        cluster.stop_processes(range(3), signal.SIGTERM)
        replace_directory(tmp_path / "image", cluster.get_machine(0))
        start_fork(cluster)
        cluster.start_processes([1, 2])
        wait_until(lambda: cluster.get_job_code("job", 1) == 200)
        cluster.start_all()
        assert_has_job(cluster, "job")


def roll_back_old_node(cluster, input_file):
    """Stops three nodes that have the job `later`, and returns node 0 and client.toml to before the growth.
    Returns the later client.toml."""
    start_old_release(cluster)
    cluster.stop_processes([0], signal.SIGTERM)
    shutil.copytree(cluster.get_machine(0), cluster.root / "image", ignore=shutil.ignore_patterns("formed-*"))
    old_client_config = cluster.config_file.read_text()
    cluster.start_all()
    cluster.grow_to(3)
    complete_old_job(cluster, "later", input_file)
    cluster.stop_processes(range(3), signal.SIGTERM)
    replace_directory(cluster.root / "image", cluster.get_machine(0))
    client_config = cluster.config_file.read_text()
    cluster.config_file.write_text(old_client_config)
    return client_config


def test_fork_that_has_run_with_the_old_release_meets_the_running_later_voters(tmp_path, small_input):
    """Its etcd would have their cluster ID, and its job has another placement log."""
    with MachineCluster(tmp_path, 1) as cluster:
        roll_back_old_node(cluster, small_input)
        upgrade_fork_with_later_voter_list(cluster)
        wait_until(lambda: cluster.count_rebuilds())
        cluster.run("submit", "job", small_input, "--wait")
        fork_process = cluster.processes[0]
        os.killpg(fork_process.pid, signal.SIGSTOP)
        cluster.start_processes([1, 2])
        wait_until(lambda: cluster.get_job_code("later", 1) == 200)
        os.killpg(fork_process.pid, signal.SIGCONT)
        cluster.start_all()
        wait_for_results(cluster, "later", "job")


@pytest.mark.parametrize("fork_job_count", [0, 3])
def test_fork_meets_the_later_voters_before_either_rebuilds_etcd(tmp_path, small_input, fork_job_count):
    """Both etcd clusters then have one ID, and a member with one ID."""
    barrier_file = tmp_path / "barrier"
    with MachineCluster(tmp_path, 1) as cluster:
        client_config = roll_back_old_node(cluster, small_input)
        cluster.start_processes([0])
        names = [f"fork-{index}" for index in range(fork_job_count)]
        wait_until(lambda: cluster.get_job_code("later", 0) == 404)
        for name in names:
            complete_old_job(cluster, name, small_input)
        cluster.stop_processes([0], signal.SIGTERM)
        cluster.config_file.write_text(client_config)
        barrier_file.touch()
        cluster.wrap_etcd(range(3), f"""case "$*" in *etcd-import*)
            while [ -e "{barrier_file}" ]; do sleep 0.1; done; esac; exec etcd "$@\"""")
        upgrade_fork(cluster)
        os.killpg(cluster.processes[0].pid, signal.SIGSTOP)
        cluster.start_processes([1, 2])
        wait_until(lambda: cluster.get_job_code("later", 1) == 200)
        os.killpg(cluster.processes[0].pid, signal.SIGCONT)
        time.sleep(5)  # The leader of the later voters reaches the fork's member.
        barrier_file.unlink()
        wait_for_results(cluster, "later", *names)


def complete_old_job_with_id(cluster, name, input_file, job_id):
    """An idle cluster writes nothing to etcd, and the ID is the revision of the creation."""
    raise_etcd_revision(cluster, job_id - 1 - get_revision(cluster, 0))
    complete_old_job(cluster, name, input_file)


def test_job_whose_id_another_has_returns_when_that_is_deleted(tmp_path, small_input, dfamin):
    job_id = 200
    dfamin.run("generate", "counter", "--states", 100, "-o", tmp_path / "other.dfa")
    with MachineCluster(tmp_path, 1) as cluster:
        start_old_release(cluster)
        cluster.stop_processes([0], signal.SIGTERM)
        machine = cluster.get_machine(0)
        replace_directory(machine / "data", tmp_path / "backup")
        cluster.start_all()
        complete_old_job_with_id(cluster, "job", small_input, job_id)
        cluster.stop_processes([0], signal.SIGTERM)
        (machine / "data").rename(tmp_path / "other-side")
        replace_directory(tmp_path / "backup", machine / "data")
        cluster.start_all()
        complete_old_job_with_id(cluster, "other", tmp_path / "other.dfa", job_id)
        cluster.stop_processes([0], signal.SIGTERM)
        # As if this node had been on both sides.
        (tmp_path / "other-side/etcd/member/snap/db").rename(machine / "data/etcd-discarded.db")
        for pack in tmp_path.glob("other-side/fragments/*.pack"):
            pack.rename(machine / "data/fragments" / re.sub(r"-(\w+)\.pack", r"-9\1.pack", pack.name))
        cluster.node_binary = BINARY
        cluster.start_processes([0])
        cluster.wait_for_problem("Download other and delete it, and job returns")
        assert_has_job(cluster, "other")
        cluster.run("delete", "other")
        wait_for_results(cluster, "job")
        assert list_jobs(cluster) == {"job": (job_id, "complete")}


def abandon_recovery(cluster, input_file, removed_nodes=(), added_nodes=()):
    """Nodes 1 and 2 complete "job" without the recovered node 0, which completes "survivor" if it has removed
    them. Then all are stopped and upgraded."""
    start_old_release(cluster)
    client_config = cluster.config_file.read_text()
    cluster.stop_processes(range(3), signal.SIGTERM)
    run_program(OLD_BINARY, "cluster", "recover", "--config", cluster.get_machine(0) / "node.toml",
                "--accept-data-loss")
    cluster.start_processes([0])
    wait_until(lambda: cluster.read_saved_revision(0) > 1 << 35)
    run_old_operator(cluster, "wait", "--min-nodes", 1)
    for node_id in removed_nodes:
        run_old_operator(cluster, "remove", node_id)
    for node_id in added_nodes:
        run_old_operator(cluster, "add", cluster.get_host(node_id), *cluster.options)
    cluster.start_processes(added_nodes)
    run_old_operator(cluster, "wait", "--min-nodes", 1 + len(added_nodes))
    if removed_nodes:
        complete_old_job(cluster, "survivor", input_file)
    cluster.stop_processes([0, *added_nodes], signal.SIGTERM)
    cluster.config_file.write_text(client_config)
    cluster.start_processes([1, 2])
    complete_old_job(cluster, "job", input_file)
    cluster.stop_processes([1, 2], signal.SIGTERM)
    cluster.node_binary = BINARY


@pytest.mark.parametrize("removed_nodes", [(), (1, 2)], ids=["kept", "removed"])
def test_survivor_of_an_abandoned_recovery_joins_the_upgraded_cluster(tmp_path, small_input, removed_nodes):
    with MachineCluster(tmp_path, 3) as cluster:
        abandon_recovery(cluster, small_input, removed_nodes)
        cluster.start_processes([1, 2])
        assert_has_job(cluster, "job")
        cluster.run("submit", "upgraded", small_input, "--wait")
        # A survivor that has removed the others is a cluster of its own until it finds them.
        with assert_jobs_stay_present(cluster, ["job", "upgraded"], removed_nodes or range(3)):
            cluster.start_all()
            if removed_nodes:
                wait_for_results(cluster, "survivor")


def test_nodes_that_an_abandoned_recovery_has_removed_restore_their_job(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        abandon_recovery(cluster, small_input, (1, 2))
        cluster.start_processes([0])
        wait_until(lambda: cluster.get_job_code("survivor", 0) == 200)
        cluster.start_processes([1, 2])
        wait_for_results(cluster, "job", "survivor")
        for node_id in (1, 2):
            cluster.run_operator("remove", node_id)
        cluster.stop_processes([1, 2])
        wait_for_results(cluster, "job", "survivor")


def test_upgraded_nodes_that_a_grown_recovery_has_removed_restore_their_stored_jobs(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        abandon_recovery(cluster, small_input, (1, 2), added_nodes=[3])
        cluster.start_processes([1, 2])
        cluster.run("submit", "upgraded", small_input, "--wait")
        wait_until(cluster.count_rebuilds)
        cluster.start_processes([0, 3])
        wait_for_results(cluster, "job", "upgraded", "survivor")


@pytest.mark.parametrize("discarded_nodes", [[0], [1, 2]], ids=["survivor", "majority"])
def test_side_of_an_abandoned_recovery_that_the_operator_discards_loses_no_job(tmp_path, small_input,
                                                                               discarded_nodes):
    with MachineCluster(tmp_path, 3) as cluster:
        abandon_recovery(cluster, small_input)
        cluster.start_processes([0])
        wait_until(lambda: "registered at revision" in cluster.read_log(0).rpartition("node_started")[2])
        cluster.start_processes([1, 2])
        cluster.wait_for_problem("side to discard")
        time.sleep(6)  # Three intervals of the voter discovery.
        assert {cluster.get_job_code("job", node_id) for node_id in range(3)} <= {200, 503}
        cluster.stop_processes(discarded_nodes)
        for node_id in discarded_nodes:
            (cluster.get_machine(node_id) / "data/etcd/superseded").touch()
            (cluster.get_machine(node_id) / "data/cluster/state.json").unlink()
        if discarded_nodes == [0]:
            with assert_jobs_stay_present(cluster, ["job"], range(3)):
                wait_until(lambda: cluster.get_job_code("job", 1) == 200)
                cluster.start_all()
        else:
            cluster.start_all()
            wait_for_results(cluster, "job")


def test_voter_that_is_restored_during_a_rolling_upgrade_loses_no_job(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        start_old_release(cluster)
        complete_old_job(cluster, "deleted", small_input)
        cluster.stop_processes([0], signal.SIGTERM)
        replace_directory(cluster.get_machine(0) / "data", tmp_path / "backup")
        cluster.start_all()
        cluster.stop_processes([2], signal.SIGTERM)
        run_program(OLD_BINARY, "delete", "deleted", env=cluster.environment)
        complete_old_job(cluster, "job", small_input)
        cluster.stop_processes([0, 1], signal.SIGTERM)
        replace_directory(tmp_path / "backup", cluster.get_machine(0) / "data")
        cluster.node_binary = BINARY
        cluster.start_processes([0, 2])
        cluster.wait_for_problem("Restored voters")
        assert "with that release" in cluster.run_operator("recover", exit_code=1).stderr
        assert {cluster.get_job_code("job", node_id) for node_id in (0, 2)} == {503}
        cluster.start_processes([1])
        assert [job["name"] for job in cluster.run_json("jobs")] == ["job"]
        assert_has_job(cluster, "job")


def test_node_on_standby_can_return_to_the_old_release(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        start_old_release(cluster)
        complete_old_job(cluster, "job", small_input)
        cluster.stop_processes([0], signal.SIGTERM)
        shutil.rmtree(cluster.get_machine(0) / "data/cluster")  # The new release then writes the state file.
        cluster.node_binary = BINARY
        cluster.start_processes([0])
        wait_until(lambda: cluster.read_saved_revision(0))
        cluster.stop_processes([0], signal.SIGTERM)
        cluster.node_binary = OLD_BINARY
        cluster.start_all()
        assert cluster.get_job_code("job", 0) == 200


def test_backup_of_the_old_release_is_restored_after_a_rebuild(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        start_old_release(cluster)
        complete_old_job(cluster, "job", small_input)
        cluster.stop_processes(range(3), signal.SIGTERM)
        for node_id in range(3):
            replace_directory(cluster.get_machine(node_id) / "data", tmp_path / f"backup-{node_id}")
        cluster.node_binary = BINARY
        cluster.start_all()
        cluster.run_operator("recover")
        cluster.run("delete", "job")
        cluster.start_all()
        cluster.stop_processes(range(3), signal.SIGTERM)
        for node_id in range(3):
            replace_directory(tmp_path / f"backup-{node_id}", cluster.get_machine(node_id) / "data")
        cluster.start_all()
        assert_has_job(cluster, "job")


def read_placement_log(cluster):
    """Omits the checksum of the value. See src/etcd/client/etcd_codec.cpp."""
    request = {"key": base64.b64encode(PLACEMENT_KEY).decode()}
    reply = wait_until(lambda: cluster.call_etcd(0, "kv/range", request))
    return base64.b64decode(reply["kvs"][0]["value"])[:-16]


def fill_placement_log(cluster):
    """Appends events without an effect to the last version, until etcd refuses the size."""
    log = read_placement_log(cluster)
    format_version, event_count = struct.unpack_from("<IQ", log)
    event = log[-20:-16] + struct.pack("<4I", 9, 0, 0, 0)  # See PlacementEvent::Kind::kUnmarkFull.

    def is_refused(added_count):
        value = struct.pack("<IQ", format_version, event_count + added_count) + log[12:] + added_count * event
        value += xxh3_64_hexdigest(value, xxh3_64_intdigest(PLACEMENT_KEY)).encode()
        return not cluster.call_etcd(0, "kv/put", {"key": base64.b64encode(PLACEMENT_KEY).decode(),
                                                   "value": base64.b64encode(value).decode()})

    assert 78_000 < bisect.bisect_left(range(80_000), True, key=is_refused) < 80_000


def test_full_placement_log_adopts_the_current_layout(tmp_path, small_input):
    """Until then, no cluster is fully redundant, and one of over 31 nodes stores nothing."""
    with MachineCluster(tmp_path, 1) as cluster:
        start_old_release(cluster)
        complete_old_job(cluster, "job", small_input)
        fill_placement_log(cluster)
        full_size = len(read_placement_log(cluster))
        cluster.stop_processes([0], signal.SIGTERM)
        cluster.node_binary = BINARY
        cluster.start_all()
        assert len(read_placement_log(cluster)) > full_size
        cluster.run("submit", "upgraded", small_input, "--wait")
        assert_has_job(cluster, "job")


def test_documented_change_of_etcd_can_be_undone(tmp_path, small_input):
    """The operator ignores that the procedure with an outage needs release 0.5.0."""
    def rename_directories(name, new_name):
        cluster.stop_processes(range(3), signal.SIGTERM)
        for directory in tmp_path.glob("machine-*/data"):
            (directory / name).rename(directory / new_name)

    procedure = (PROJECT_DIRECTORY / "docs/reference/upgrades.md").read_text()
    assert "rename `data/etcd` to `data/etcd.previous`" in procedure
    with MachineCluster(tmp_path, 3) as cluster:
        start_old_release(cluster)
        complete_old_job(cluster, "job", small_input)
        rename_directories("etcd", "etcd.previous")
        cluster.node_binary = BINARY
        cluster.start_processes(range(3))
        cluster.wait_for_problem("empty data directory")
        rename_directories("etcd.previous", "etcd")
        cluster.start_all()
        assert_has_job(cluster, "job")


def cut_log_after(machine, text):
    """Removes the records of the Raft log that follow the one with `text`, as if etcd had been killed before
    its next write. The commit index that includes an entry is always in a later record."""
    path, = (machine / "data/etcd/member/wal").glob("*.wal")
    content = path.read_bytes()
    end = 0
    while end <= content.index(text):
        length_word = int.from_bytes(content[end:end + 8], "little")
        end += 8 + length_word % (1 << 56) + (length_word >> 56) % 8
    os.truncate(path, end)


def recover_from_killed_voter(cluster, binary, input_file):
    """Release 0.3.0 completes "first", and recovers from node 0, whose database has applied a write beyond
    the commit index in its log. So the databases of later members diverge."""
    start_old_release(cluster, binary)
    complete_old_job(cluster, "first", input_file, binary)
    run_program(binary, "upload", "uploaded", input_file, env=cluster.environment)
    write_key_to_database(cluster, 0, b"last-write")
    cluster.stop_processes(range(3))
    cut_log_after(cluster.get_machine(0), b"last-write")
    run_program(binary, "cluster", "recover", "--config", cluster.get_machine(0) / "node.toml",
                "--accept-data-loss")
    for node_id in (1, 2):
        shutil.rmtree(cluster.get_machine(node_id) / "data/etcd")
        (cluster.get_machine(node_id) / "data/cluster/state.json").unlink()


def add_diverged_voters(cluster, node_ids):
    """A node of 0.3.0 that happens to call a diverged member stays stuck until it is restarted."""
    def has_all_voters():
        members = (cluster.call_etcd(0, "cluster/member/list", {}) or {}).get("members", [])
        return sum(not member.get("isLearner") for member in members) == 1 + len(node_ids)

    def restart_and_wait():
        cluster.stop_processes(set(node_ids) & set(cluster.processes), signal.SIGTERM)
        for node_id in node_ids:
            (cluster.get_machine(node_id) / "data/cluster/state.json").unlink(missing_ok=True)
        cluster.start_processes(node_ids)
        deadline = time.monotonic() + 20
        wait_until(lambda: has_all_voters() or time.monotonic() > deadline)
        return has_all_voters()

    wait_until(restart_and_wait)


def get_revision(cluster, node_id):
    reply = wait_until(lambda: cluster.call_etcd(node_id, "kv/range", {"key": "AA=="}))
    return int(reply["header"]["revision"])


@pytest.mark.parametrize("survivor_start", ["together", "late_after_reboot"])
def test_jobs_that_only_the_survivor_of_a_recovery_has_outlast_the_upgrade(tmp_path, dfamin, survivor_start):
    binary = find_release_binary("0.3.0") or pytest.skip(MISSING_BINARY_MESSAGE)
    # The other databases get only the creation of these jobs, so their IDs there include that of the first.
    names = ["first", "uploaded", *(f"job-{index}" for index in range(16))]
    inputs = {name: tmp_path / f"{name}.dfa" for name in names}
    for index, name in enumerate(names):
        dfamin.run("generate", "counter", "--states", 100 + max(index, 1), "-o", inputs[name])
    with MachineCluster(tmp_path, 3) as cluster:
        recover_from_killed_voter(cluster, binary, inputs["first"])
        with occupy_etcd_port(cluster, 1), occupy_etcd_port(cluster, 2):  # Their members cannot start yet.
            cluster.start_processes(range(3))
            for name in names[1:]:
                complete_old_job(cluster, name, inputs[name], binary)
        add_diverged_voters(cluster, [1, 2])
        assert get_revision(cluster, 0) > get_revision(cluster, 1) + len(names)
        cluster.stop_processes(range(3), signal.SIGTERM)

        cluster.node_binary = BINARY
        if survivor_start == "late_after_reboot":
            cluster.simulate_reboot(0)
            cluster.start_processes([1, 2])
            wait_until(lambda: cluster.get_job_code("first", 1) == 200)
            for name in names[3:]:  # These are empty uploads here, some with the ID of another job.
                cluster.run("delete", name)
        cluster.start_processes({0, 1, 2} - set(cluster.processes))
        wait_for_results(cluster, *names)
        cluster.start_all()
        assert sorted(job["name"] for job in cluster.run_json("jobs")) == sorted(names)
        for name in names:
            expected = dfamin.run_json("minimize", inputs[name], "-o", tmp_path / "expected.dfa")
            assert_downloads(cluster, name, expected["digest"])
        wait_for_discarded_databases(cluster)


def test_job_that_only_the_survivor_has_completed_stays_complete_under_another_placement(tmp_path,
                                                                                         small_input):
    binary = find_release_binary("0.3.0") or pytest.skip(MISSING_BINARY_MESSAGE)
    with MachineCluster(tmp_path, 3) as cluster:
        recover_from_killed_voter(cluster, binary, small_input)
        cluster.start_processes([0])
        for node_id in (1, 2):
            run_old_operator(cluster, "remove", node_id)
        complete_old_job(cluster, "uploaded", small_input, binary)  # The other databases get only its seal.
        wait_until(lambda: not list(cluster.get_machine(0).glob("data/fragments/*-0-*.pack")))  # Its input.
        for node_id in (3, 4):
            run_old_operator(cluster, "add", cluster.get_host(node_id), *cluster.options)
        add_diverged_voters(cluster, [3, 4])
        assert get_revision(cluster, 0) > get_revision(cluster, 3)
        cluster.stop_processes([0, 3, 4], signal.SIGTERM)
        cluster.node_binary = BINARY
        cluster.start_processes([0, 3, 4])
        wait_for_results(cluster, "first", "uploaded")
        wait_for_discarded_databases(cluster)
        assert "event=job_rescued job=uploaded" in cluster.read_log(0)


def test_two_voters_that_differ_lose_no_job_in_the_upgrade(tmp_path, small_input):
    binary = find_release_binary("0.3.0") or pytest.skip(MISSING_BINARY_MESSAGE)
    with MachineCluster(tmp_path, 3) as cluster:
        recover_from_killed_voter(cluster, binary, small_input)
        with occupy_etcd_port(cluster, 1):
            cluster.start_processes([0, 1])
            complete_old_job(cluster, "job", small_input, binary)
        add_diverged_voters(cluster, [1])
        assert get_revision(cluster, 0) > get_revision(cluster, 1)
        cluster.stop_processes([0, 1], signal.SIGTERM)
        cluster.node_binary = BINARY
        cluster.start_processes([1, 0])
        wait_for_results(cluster, "first", "job")
        # The coordinator may have happened to read the right one.
        wait_until(lambda: get_revision(cluster, 0) == get_revision(cluster, 1))
        wait_for_discarded_databases(cluster)


def rejoin_lagging_voter(cluster, input_file, edit_database=lambda content: content):
    """Node 2 misses the deletion of a job by the old release, and discards its database after the upgrade."""
    start_old_release(cluster)
    run_program(OLD_BINARY, "upload", "upload", input_file, env=cluster.environment)
    for name in ("kept", "deleted"):
        complete_old_job(cluster, name, input_file)
    cluster.stop_processes([2], signal.SIGTERM)
    run_program(OLD_BINARY, "delete", "deleted", env=cluster.environment)
    complete_old_job(cluster, "job", input_file)
    cluster.stop_processes([0, 1], signal.SIGTERM)
    database = cluster.get_machine(2) / "data/etcd/member/snap/db"
    database.write_bytes(edit_database(database.read_bytes()))
    cluster.node_binary = BINARY
    cluster.simulate_reboot(2)
    cluster.start_processes([0, 1])
    wait_until(lambda: cluster.get_job_code("job", 0) == 200)
    cluster.start_processes([2])
    wait_until(lambda: "joining etcd as a learner" in cluster.read_log(2))


def test_job_that_an_earlier_release_deleted_does_not_return_from_a_lagging_database(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        rejoin_lagging_voter(cluster, small_input)
        wait_until(lambda: not (cluster.get_machine(2) / "data/etcd-discarded.db").exists())
        assert {job["name"] for job in cluster.run_json("jobs")} == {"upload", "kept", "job"}
        assert "event=rebuild_started" not in cluster.read_log(2)


@pytest.mark.parametrize("damage", [
    lambda content: content.replace(b"job/kept", b"jOb/kept"),
    lambda content: re.sub(rb"mirrored/job/upload\x10.", flip_last_bit, content, flags=re.S),
], ids=["key", "job_id"])
def test_deleted_job_does_not_return_from_a_damaged_lagging_database(tmp_path, small_input, damage):
    """Without the head of "kept", or with another ID of "upload", it looks as if it had diverged."""
    with MachineCluster(tmp_path, 3) as cluster:
        rejoin_lagging_voter(cluster, small_input, damage)
        wait_until(lambda: re.search("event=(jobs_not_rescued|job_rescued)", cluster.read_log(2)))
        assert "event=job_rescued" not in cluster.read_log(2)
        assert {job["name"] for job in cluster.run_json("jobs")} == {"upload", "kept", "job"}
        assert "has the jobs deleted" in cluster.wait_for_problem("etcd-discarded.db on node 2")
        (cluster.get_machine(2) / "data/etcd-discarded.db").unlink()
        wait_until(lambda: "etcd-discarded.db" not in str(cluster.get_status()["problems"]))


def test_operator_restores_the_jobs_that_a_node_can_only_name(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        rejoin_lagging_voter(cluster, small_input, lambda content: content.replace(b"job/kept", b"jOb/kept"))
        marker = cluster.get_machine(2) / "data/etcd-discarded.restore"
        assert str(marker) in cluster.wait_for_problem("has the jobs deleted")
        assert "delete-fragments" not in cluster.wait_for_problem("Fragments without a job record")
        marker.touch()
        wait_for_results(cluster, "deleted", "kept", "job")


def test_unreadable_discarded_database_does_not_block_a_rebuild(tmp_path, small_input):
    with MachineCluster(tmp_path, 1) as cluster:
        cluster.start_all()
        cluster.run_json("submit", "job", small_input, "--wait")
        (cluster.get_machine(0) / "data/etcd-discarded.db").mkdir()  # Each read fails, as on a bad sector.
        cluster.run_operator("recover")
        assert "event=rebuild_finished" in cluster.read_log(0)
        cluster.start_all()
        assert_has_job(cluster, "job")
