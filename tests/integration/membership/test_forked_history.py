"""When two histories of a cluster meet, one continues, and adopts or keeps the jobs of the other."""

import re
import shutil
import signal
import time

import pytest
from support.cluster_steps import replace_directory, request_recovery
from support.job_steps import assert_downloads, complete_job, create_job, list_jobs
from support.known_issues import KnownIssueError, require_promise
from support.local_cluster import wait_until
from support.machine_cluster import MachineCluster
from support.pause_points import JobPause


def recover_from(cluster, node_id):
    cluster.stop_processes(cluster.processes)
    request_recovery(cluster, node_id)
    cluster.start_processes([node_id])
    cluster.run_operator("wait", "--min-nodes", 1)


@pytest.mark.parametrize("variant",
                         ["running", "unstarted", "rebooted", "recovered_before", "emptied_survivor"])
def test_recovery_adopts_the_job_of_a_majority_that_went_on_without_it(tmp_path, small_input, variant):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        if variant == "recovered_before":
            cluster.run_operator("recover")
            cluster.start_all()
        first_revision = (2 if variant == "recovered_before" else 1) << 35  # Of the next generation.
        if variant == "unstarted":
            cluster.stop_processes(range(3))
            request_recovery(cluster, 0)
        else:
            recover_from(cluster, 0)
            cluster.stop_processes([0])
        cluster.start_processes([1, 2])
        _, digest = complete_job(cluster, "job", small_input)
        if variant == "emptied_survivor":
            shutil.rmtree(cluster.get_machine(0) / "data/etcd")
        if variant == "rebooted":
            cluster.stop_processes([1, 2], signal.SIGTERM)
            for node_id in (1, 2):
                cluster.simulate_reboot(node_id)
        cluster.start_processes({0, 1, 2} - set(cluster.processes))
        wait_until(lambda: min(cluster.read_saved_revision(node_id) for node_id in range(3)) > first_revision)
        cluster.start_all()
        wait_until(lambda: cluster.get_job_code("job", 0) == 200)
        assert_downloads(cluster, "job", digest)


def test_recoveries_of_two_survivors_end_in_one_cluster_that_has_the_results_of_both(tmp_path, small_input):
    with MachineCluster(tmp_path, 2) as cluster:
        cluster.start_all()
        for node_id in range(2):
            recover_from(cluster, node_id)
            _, digest = complete_job(cluster, f"job-{node_id}", small_input)
        cluster.start_processes([0])
        cluster.run_operator("wait", "--min-nodes", 2)
        # Each survivor has placed its segments without the other.
        wait_until(lambda: set(list_jobs(cluster)) == {"job-0", "job-1"})
        for name in ("job-0", "job-1"):
            assert_downloads(cluster, name, digest)


@pytest.mark.parametrize("state", ["running", "paused", "rebooted"])
def test_grown_cluster_adopts_the_job_of_a_node_from_before_the_growth(tmp_path, small_input, state):
    with MachineCluster(tmp_path, 1) as cluster:
        cluster.start_all()
        cluster.stop_processes([0], signal.SIGTERM)
        shutil.copytree(cluster.get_machine(0), tmp_path / "backup",
                        ignore=shutil.ignore_patterns("formed-*"))
        old_client_config = cluster.config_file.read_text()
        cluster.start_all()
        cluster.grow_to(3)
        client_config = cluster.config_file.read_text()
        complete_job(cluster, "later", small_input)
        for _ in range(100):  # More writes than the other history will have.
            cluster.call_etcd(1, "kv/put", {"key": "eA=="})
        cluster.stop_processes(range(3))
        replace_directory(tmp_path / "backup", cluster.get_machine(0))
        cluster.config_file.write_text(old_client_config)
        cluster.start_processes([0])
        _, digest = complete_job(cluster, "job", small_input)
        cluster.config_file.write_text(client_config)
        node_process = cluster.processes[0]
        if state == "paused":  # Its member meets the later leader before the node can stop it.
            node_process.send_signal(signal.SIGSTOP)
        if state == "rebooted":
            cluster.stop_processes([0])
            cluster.simulate_reboot(0)
        cluster.start_processes([1, 2])
        if state != "running":
            wait_until(lambda: cluster.get_job_code("job", 1) == 404)
        node_process.send_signal(signal.SIGCONT)
        cluster.start_all()
        wait_until(lambda: all(cluster.get_job_code("job", node_id) == 200 for node_id in range(3)))
        assert_downloads(cluster, "job", digest)
        assert_downloads(cluster, "later", digest)
        assert "member unknown" not in cluster.read_log(0)  # etcd's panic on a log of both histories.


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


def test_fork_is_rebuilt_if_the_later_voters_are_no_quorum(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        cluster.stop_processes(range(3), signal.SIGTERM)
        for node_id in range(3):
            shutil.copytree(cluster.get_machine(node_id), tmp_path / f"image-{node_id}",
                            ignore=shutil.ignore_patterns("formed-*"))
        old_client_config = cluster.config_file.read_text()
        cluster.start_all()
        cluster.grow_to(5)
        cluster.run("create", "later")
        # The command awaits only a majority, which may be the three nodes that are rolled back.
        record_files = [cluster.get_machine(node_id) / "data/records/log" for node_id in (3, 4)]
        wait_until(lambda: all(b"later" in path.read_bytes() for path in record_files))
        cluster.stop_processes(range(5))
        for node_id in range(3):
            replace_directory(tmp_path / f"image-{node_id}", cluster.get_machine(node_id))
        client_config = cluster.config_file.read_text()
        cluster.config_file.write_text(old_client_config)
        cluster.start_processes(range(3))
        _, digest = complete_job(cluster, "job", small_input)
        cluster.config_file.write_text(client_config)
        cluster.start_processes([3, 4])
        cluster.start_all()
        assert {job["name"] for job in cluster.run_json("jobs")} == {"job", "later"}
        assert_downloads(cluster, "job", digest)


def set_upload_expiry(cluster, node_ids, seconds):
    for path in (cluster.get_machine(node_id) / "node.toml" for node_id in node_ids):
        path.write_text(re.sub(r"(upload_expiry_seconds =) \d+", rf"\1 {seconds}", path.read_text()))


def test_fork_frees_nothing_that_the_grown_cluster_needs_and_keeps_its_promises(tmp_path, small_input):
    """A code of 1 + 2 tolerates two losses among five nodes too, so the later ones get none of the inputs."""
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        _, digest = complete_job(cluster, "deleted", small_input)
        accepted_names = ("expired", "replaced", "removed")
        id_options = {name: create_job(cluster, name) for name in (*accepted_names, "sealed")}
        for name, id_option in id_options.items():
            cluster.run("upload", name, small_input, *id_option)
        with JobPause("completed") as pause, JobPause("expired"), JobPause("replaced"), JobPause("removed"):
            cluster.run("submit", "completed", small_input, "--workers", 1)
            pause.wait_until_reached(cluster)
            cluster.start_all()
            cluster.stop_processes(range(3))
            for node_id in range(3):
                shutil.copytree(cluster.get_machine(node_id), tmp_path / f"image-{node_id}",
                                ignore=shutil.ignore_patterns("formed-*"))
            old_client_config = cluster.config_file.read_text()
            cluster.start_all()
            cluster.grow_to(5)
            for name in accepted_names:
                cluster.run("submit", name, *id_options[name])
            cluster.stop_processes([0, 1])
            cluster.run("jobs")  # Both later nodes have synced them.
            cluster.stop_processes([2, 3, 4])
        for node_id in range(3):
            replace_directory(tmp_path / f"image-{node_id}", cluster.get_machine(node_id))
        client_config = cluster.config_file.read_text()
        cluster.config_file.write_text(old_client_config)
        cluster.start_processes(range(3))
        cluster.run("wait", "completed")
        for command, name in [("delete", "deleted"), ("delete", "removed"), ("create", "replaced")]:
            cluster.run(command, name)
        cluster.run("submit", "sealed", "--wait", *id_options["sealed"])
        cluster.stop_processes(range(3), signal.SIGTERM)
        set_upload_expiry(cluster, range(3), 1)
        cluster.start_processes(range(3))
        wait_until(lambda: not set(accepted_names) & set(list_jobs(cluster)))
        cluster.config_file.write_text(client_config)
        cluster.start_all()
        wait_until(lambda: set(list_jobs(cluster)) == {"completed", *id_options})
        for name in ("completed", *id_options):
            cluster.run("wait", name)
            assert_downloads(cluster, name, digest)


def roll_back_first_nodes(cluster, input_file):
    """Adds a majority, stops all nodes, and starts the first from their images. Returns the later IDs."""
    first_ids = range(cluster.node_count)
    for node_id in first_ids:
        shutil.copytree(cluster.directory / f"node-{node_id}", cluster.root / f"image-{node_id}")
    cluster.start_all()
    cluster.grow_to(2 * len(first_ids) + 1)
    later_ids = range(len(first_ids), cluster.node_count)
    complete_job(cluster, "job", input_file)
    cluster.stop_processes(range(cluster.node_count))
    for node_id in first_ids:
        replace_directory(cluster.root / f"image-{node_id}", cluster.get_machine(node_id))
    cluster.start_processes(first_ids)
    cluster.run_operator("wait", "--min-nodes", len(first_ids))
    return later_ids


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="nothing shows the growth to the fork")
def test_fork_gives_a_client_from_before_the_growth_no_outdated_answer(tmp_path, small_input):
    with MachineCluster(tmp_path, 1) as cluster:
        old_client_config = cluster.config_file.read_text()
        roll_back_first_nodes(cluster, small_input)
        cluster.config_file.write_text(old_client_config)
        status = cluster.run("status", "job", exit_code=None)
        require_promise("does not exist" not in status.stderr, "the fork denies an accepted job")


@pytest.mark.parametrize("start", ["slow_members", "one_voter_first"])
def test_later_voters_prevail_however_they_start(tmp_path, small_input, start):
    with MachineCluster(tmp_path, 2) as cluster:
        later_ids = roll_back_first_nodes(cluster, small_input)
        if start == "slow_members":
            cluster.wrap_etcd(later_ids, '[ "$1" = --version ] || sleep 1; exec etcd "$@"')
        else:
            cluster.start_processes([2])
            time.sleep(25)
        cluster.start_all()
        wait_until(lambda: all(cluster.get_job_code("job", node_id) == 200 for node_id in range(5)))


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


def test_job_of_an_image_from_before_the_start_of_the_added_nodes_is_adopted(tmp_path, small_input):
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
        _, digest = complete_job(cluster, "later", small_input)
        cluster.start_all()
        wait_until(lambda: cluster.get_job_code("later", 1) == 200)
        assert_downloads(cluster, "later", digest)
