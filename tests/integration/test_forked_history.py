"""When two histories of a cluster meet, one continues, and the other keeps its data for the operator."""

import json
import re
import shutil
import signal
import time

import pytest
from local_cluster import wait_until
from machine_cluster import MachineCluster
from test_cluster_history import accept_lost_writes, assert_downloads, complete_job, replace_directory
from test_combined_procedures import request_recovery
from test_known_membership_issues import mark_known_issue


def read_state(cluster, node_id):
    return json.loads((cluster.get_machine(node_id) / "data/cluster/state.json").read_text())


def list_packs(cluster, node_id):
    return set(cluster.get_machine(node_id).rglob("*.pack"))


def recover_from(cluster, node_id):
    cluster.stop_processes(cluster.processes)
    request_recovery(cluster, node_id)
    cluster.start_processes([node_id])
    cluster.run_operator("wait", "--min-nodes", 1)


def abandon_recovery(cluster, input_file, has_started):
    """Nodes 1 and 2 go on without the recovered node 0. Returns the digest of their job."""
    if has_started:
        recover_from(cluster, 0)
        wait_until(lambda: cluster.read_saved_revision(0))
        cluster.stop_processes([0])
    else:
        cluster.stop_processes(range(3))
        request_recovery(cluster, 0)
    cluster.start_processes([1, 2])
    return complete_job(cluster, "job", input_file)[1]


def keep_history_of(cluster, survivor):
    """The steps of "Abandoning a recovery" that keep the jobs of disabled nodes."""
    cluster.stop_processes(cluster.processes)
    request_recovery(cluster, survivor)
    for node_id in set(range(cluster.node_count)) - {survivor}:
        shutil.rmtree(cluster.get_machine(node_id) / "data/etcd")
        (cluster.get_machine(node_id) / "data/cluster/state.json").unlink()
    cluster.start_all()


@pytest.mark.parametrize("variant",
                         ["running", "unstarted", "rebooted", "recovered_before", "emptied_survivor"])
def test_abandoned_recovery_yields_to_the_majority(tmp_path, small_input, variant):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        if variant == "recovered_before":
            keep_history_of(cluster, 1)
        digest = abandon_recovery(cluster, small_input, variant != "unstarted")
        if variant == "emptied_survivor":
            shutil.rmtree(cluster.get_machine(0) / "data/etcd")
        if variant == "rebooted":
            cluster.stop_processes([1, 2], signal.SIGTERM)
            for node_id in (1, 2):
                cluster.simulate_reboot(node_id)
        cluster.start_processes({0, 1, 2} - set(cluster.processes))
        wait_until(lambda: any("lost writes" in cluster.read_log(node_id) for node_id in range(3)))
        assert "lost writes" in cluster.read_log(0)
        assert_downloads(cluster, "job", digest)
        if variant == "unstarted":  # A recovered member makes the others exit. Its wait has a timeout.
            assert ("it first listens" in cluster.read_log(0).rpartition("as the only voter")[2]
                    or all("member has exited" not in cluster.read_log(node_id) for node_id in (1, 2)))
        assert variant == "emptied_survivor" or list(cluster.get_machine(0).glob("data/etcd/member/wal/*"))
        accept_lost_writes(cluster, 0, 1)
        cluster.start_all()
        assert_downloads(cluster, "job", digest)
        for node_id in (1, 2):
            state = read_state(cluster, node_id)
            assert state["voters"]["revision"] >> 35 == state["high_water_mark"]["revision"] >> 35
            assert "lost writes" not in cluster.read_log(node_id)


def test_recovery_outranks_an_unused_majority_whose_jobs_the_operator_can_keep(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        cluster.stop_processes([0])
        _, digest = complete_job(cluster, "job", small_input)
        revision = cluster.run_json("status", "job")["revision"]
        wait_until(lambda: min(cluster.read_saved_revision(node_id) for node_id in (1, 2)) >= revision)
        recover_from(cluster, 0)
        cluster.start_processes([1, 2])
        wait_until(lambda: all("lost writes" in cluster.read_log(node_id) for node_id in (1, 2)))
        assert "lost writes" not in cluster.read_log(0)
        cluster.wait_for_problem("Abandoning a recovery")
        keep_history_of(cluster, 1)
        assert_downloads(cluster, "job", digest)


@pytest.mark.parametrize("state", ["running", "paused", "rebooted"])
def test_job_of_a_node_from_before_the_growth_is_not_lost_silently(tmp_path, small_input, state):
    with MachineCluster(tmp_path, 1) as cluster:
        cluster.start_all()
        cluster.stop_processes([0], signal.SIGTERM)
        shutil.copytree(cluster.get_machine(0), tmp_path / "backup",
                        ignore=shutil.ignore_patterns("formed-*"))
        old_client_config = cluster.config_file.read_text()
        cluster.start_all()
        cluster.grow_to(3)
        for _ in range(100):  # More writes than the other history will have.
            cluster.call_etcd(1, "kv/put", {"key": "eA=="})
        cluster.stop_processes(range(3))
        replace_directory(tmp_path / "backup", cluster.get_machine(0))
        cluster.config_file.write_text(old_client_config)
        cluster.start_processes([0])
        complete_job(cluster, "job", small_input)
        revision = cluster.run_json("status", "job")["revision"]
        wait_until(lambda: cluster.read_saved_revision(0) >= revision and len(list_packs(cluster, 0)) == 1)
        result_packs = list_packs(cluster, 0)
        node_process = cluster.processes[0]
        if state == "paused":  # Its member meets the later leader before the node can stop it.
            node_process.send_signal(signal.SIGSTOP)
        if state == "rebooted":
            cluster.stop_processes([0])
            cluster.simulate_reboot(0)
        cluster.start_processes([1, 2])
        wait_until(lambda: cluster.get_job_code("job", 1) == 404)
        node_process.send_signal(signal.SIGCONT)
        cluster.start_processes({0} - set(cluster.processes))
        wait_until(lambda: "lost writes" in cluster.read_log(0) or cluster.get_job_code("job", 0) == 404)
        time.sleep(3)  # Three intervals of the garbage collection.
        assert result_packs <= list_packs(cluster, 0)
        assert "member unknown" not in cluster.read_log(0)  # etcd's panic on a log of both histories.
        accept_lost_writes(cluster, 0, 1)
        cluster.start_all()


def test_client_that_knows_the_growth_gives_no_job_to_an_earlier_history(tmp_path, small_input):
    with MachineCluster(tmp_path, 1) as cluster:
        shutil.copytree(cluster.directory / "node-0", tmp_path / "image")
        cluster.start_all()
        cluster.grow_to(3)
        cluster.run_operator("add", cluster.get_host(3), *cluster.options)
        cluster.run_operator("remove", 3)  # It has never started.
        # Earlier clients reject any other key.
        assert set(cluster.load_config()) == {"version", "endpoints", "ca_certificate", "token"}
        _, digest = complete_job(cluster, "job", small_input)
        cluster.stop_processes(range(3))
        replace_directory(tmp_path / "image", cluster.get_machine(0))
        cluster.start_processes([0])
        cluster.run_operator("wait", "--min-nodes", 1)
        for command in (("submit", "later", small_input), ("status", "job")):
            assert "does not know node 3" in cluster.run(*command, "--retry-timeout", 3, exit_code=1).stderr
        cluster.start_processes([1, 2])
        assert_downloads(cluster, "job", digest)


@pytest.mark.parametrize("is_recovered", [False, True])
def test_lost_addition_blocks_jobs_until_the_operator_accepts_the_loss(tmp_path, small_input, is_recovered):
    with MachineCluster(tmp_path, 1) as cluster:
        cluster.start_all()
        if is_recovered:
            recover_from(cluster, 0)
        cluster.stop_processes([0], signal.SIGTERM)
        shutil.copytree(cluster.get_machine(0), tmp_path / "backup",
                        ignore=shutil.ignore_patterns("formed-*"))
        cluster.start_all()
        cluster.run_operator("add", cluster.get_host(1), *cluster.options)
        cluster.stop_processes([0])
        replace_directory(tmp_path / "backup", cluster.get_machine(0))
        cluster.start_processes([0])
        cluster.run_operator("wait", "--min-nodes", 1)
        submission = ("submit", "job", small_input, "--retry-timeout", 3)
        wait_until(lambda: "does not know node 1" in cluster.run(*submission, exit_code=1).stderr)
        for command in (("add", cluster.get_host(2), *cluster.options), ("remove", 1)):
            assert "does not know node 1" in cluster.run_operator(*command, exit_code=1).stderr
        cluster.run_operator("remove", 1, "--accept-data-loss")
        complete_job(cluster, "job", small_input)
        cluster.run_operator("add", cluster.get_host(2), *cluster.options)


def test_repeated_addition_completes_the_client_configuration(tmp_path):
    with MachineCluster(tmp_path, 1) as cluster:
        cluster.start_all()
        old_client_config = cluster.config_file.read_text()
        for _ in range(2):
            cluster.config_file.write_text(old_client_config)  # As if the command had been interrupted.
            cluster.run_operator("add", cluster.get_host(1), *cluster.options)
            assert "# added_node = 1" in cluster.config_file.read_text()


def test_node_from_before_the_growth_reports_the_disabled_later_voter(tmp_path):
    with MachineCluster(tmp_path, 1) as cluster:
        shutil.copytree(cluster.directory / "node-0", tmp_path / "image")
        cluster.write_client_config(tmp_path / "client.toml", cluster.get_address(0))
        cluster.start_all()
        cluster.grow_to(2)
        wait_until(lambda: cluster.read_saved_revision(1)
                   and len(read_state(cluster, 1)["voters"]["addresses"]) == 2)
        cluster.stop_processes(range(2))
        replace_directory(tmp_path / "image", cluster.get_machine(0))
        cluster.start_processes([0])
        cluster.run_operator("wait", "--min-nodes", 1)
        time.sleep(3)  # An interval of the voter discovery, after which the node adopts no other list.
        cluster.start_processes([1])
        cluster.wait_for_problem("lost writes: node 1 (", "--config", tmp_path / "client.toml")


def roll_back_first_nodes(cluster, input_file):
    """Adds a majority, stops all nodes, and starts the first from their images. Returns the later IDs."""
    first_ids = range(cluster.node_count)
    for node_id in first_ids:
        shutil.copytree(cluster.directory / f"node-{node_id}", cluster.root / f"image-{node_id}")
    cluster.start_all()
    cluster.grow_to(2 * len(first_ids) + 1)
    later_ids = range(len(first_ids), cluster.node_count)
    complete_job(cluster, "job", input_file)
    revision = cluster.run_json("status", "job")["revision"]
    wait_until(lambda: min(cluster.read_saved_revision(node_id) for node_id in later_ids) >= revision)
    cluster.stop_processes(range(cluster.node_count))
    for node_id in first_ids:
        replace_directory(cluster.root / f"image-{node_id}", cluster.get_machine(node_id))
    cluster.start_processes(first_ids)
    cluster.run_operator("wait", "--min-nodes", len(first_ids))
    return later_ids


def has_job_or_lost_writes(cluster, node_id):
    return "lost writes" in cluster.read_log(node_id) or cluster.get_job_code("job", node_id) == 200


def test_nodes_from_before_the_growth_disable_no_majority_whose_members_start_slowly(tmp_path, small_input):
    with MachineCluster(tmp_path, 2) as cluster:
        later_ids = roll_back_first_nodes(cluster, small_input)
        etcd_binary = tmp_path / "delayed-etcd"
        etcd_binary.write_text('#!/bin/sh\n[ "$1" = --version ] || sleep 1\nexec etcd "$@"\n')
        etcd_binary.chmod(0o700)
        for node_id in later_ids:
            config_file = cluster.get_machine(node_id) / "node.toml"
            config_file.write_text(config_file.read_text().replace("'etcd'", f"'{etcd_binary}'"))
        cluster.start_processes(later_ids)
        wait_until(lambda: all(has_job_or_lost_writes(cluster, node_id) for node_id in later_ids))
        assert all("lost writes" not in cluster.read_log(node_id) for node_id in later_ids)


@mark_known_issue("a majority that starts late cannot be told from one that was discarded")
def test_nodes_from_before_the_growth_disable_no_voter_that_starts_before_its_majority(tmp_path, small_input):
    with MachineCluster(tmp_path, 2) as cluster:
        roll_back_first_nodes(cluster, small_input)
        cluster.start_processes([2])
        wait_until(lambda: "lost writes" in cluster.read_log(2))
        cluster.start_processes([3, 4])
        wait_until(lambda: has_job_or_lost_writes(cluster, 3))
        if cluster.get_job_code("job", 2) != 200:
            pytest.fail("node 2 stays disabled, although its member has every write")


def test_reinstalled_later_node_does_not_make_an_earlier_history_accept_jobs(tmp_path, small_input):
    with MachineCluster(tmp_path, 1) as cluster:
        roll_back_first_nodes(cluster, small_input)
        shutil.rmtree(cluster.get_machine(2))
        (tmp_path / "node-2.log").unlink()
        cluster.start_processes([2])
        wait_until(lambda: re.search("registered at|does not register", cluster.read_log(2)))
        cluster.run("submit", "later", small_input, "--retry-timeout", 3, exit_code=1)
        cluster.run_operator("remove", 1, "--accept-data-loss")
        complete_job(cluster, "later", small_input)


def test_later_node_that_was_removed_can_be_discarded_after_a_rollback(tmp_path, small_input):
    with MachineCluster(tmp_path, 1) as cluster:
        roll_back_first_nodes(cluster, small_input)
        shutil.rmtree(cluster.directory / "node-1")  # As after its removal in the lost history.
        shutil.rmtree(cluster.get_machine(2) / "data")
        cluster.start_processes([2])
        cluster.run_operator("remove", 1, "--accept-data-loss")
        complete_job(cluster, "later", small_input)


@mark_known_issue("it looks like a cluster whose added nodes have never started")
def test_image_from_before_the_start_of_the_added_nodes_accepts_no_job(tmp_path, small_input):
    with MachineCluster(tmp_path, 1) as cluster:
        cluster.start_all()
        for node_id in (1, 2):
            cluster.run_operator("add", cluster.get_host(node_id), *cluster.options)
        cluster.stop_processes([0], signal.SIGTERM)
        # A copy of that marker would show the restore, which an image of the machine does not.
        shutil.copytree(cluster.get_machine(0), tmp_path / "image", ignore=shutil.ignore_patterns("formed-*"))
        cluster.node_count = 3
        cluster.start_all()
        cluster.stop_processes(range(3))
        replace_directory(tmp_path / "image", cluster.get_machine(0))
        cluster.start_processes([0])
        cluster.run_operator("wait", "--min-nodes", 1)
        if cluster.run("submit", "later", small_input, exit_code=None).returncode == 0:
            pytest.fail("node 0 accepts a job that the later voters will discard")
