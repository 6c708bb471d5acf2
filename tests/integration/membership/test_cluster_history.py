"""No emptied, restored or rebooted node starts or revives a second history of its cluster."""

import os
import re
import shutil
import signal
import subprocess

import pytest
from support.cluster_steps import assert_waits, replace_directory
from support.etcd_faults import write_key_to_database
from support.job_steps import assert_downloads, complete_job
from support.local_cluster import PROJECT_DIRECTORY, run_program, wait_until
from support.machine_cluster import MachineCluster

# The last argument is node.toml. Permissions would not bind root.
READ_ONLY_PREFIX = ("unshare", "--map-root-user", "--mount", "sh", "-c",
                    'mount --bind --read-only "${4%/*}" "${4%/*}" && exec "$@"', "sh")
FULL_DISK_PREFIX = (*READ_ONLY_PREFIX[:5], 'cd "${4%/*}" && mount -t tmpfs -o size=64k none "$PWD" && '
                    'cp -r . "$PWD/copy" && mv "$PWD"/copy/* "$PWD" && '
                    '! cp /dev/zero "$PWD/filler" && exec "$@"', "sh")
needs_namespaces = pytest.mark.skipif(subprocess.run([*READ_ONLY_PREFIX[:3], "true"]).returncode != 0,
                                      reason="needs mount namespaces")


@pytest.mark.parametrize("loss", ["data_disk", "machine"])
def test_emptied_first_node_of_a_grown_cluster_waits(tmp_path, small_input, loss):
    with MachineCluster(tmp_path, 1, "--data-directory", tmp_path / "disk") as cluster:
        cluster.start_all()
        cluster.grow_to(3)
        _, digest = complete_job(cluster, "job", small_input)
        cluster.stop_processes(range(3))
        for directory in [*tmp_path.glob("disk/node-0*"), *[cluster.get_machine(0)] * (loss == "machine")]:
            shutil.rmtree(directory)
        cluster.start_processes([0])
        assert_waits(cluster, 0, "empty in an existing cluster")
        assert "has run before" in cluster.run_operator("bootstrap", "--timeout", 1, exit_code=1).stderr
        cluster.start_all()
        cluster.run_operator("bootstrap")
        assert_downloads(cluster, "job", digest)


@needs_namespaces
def test_node_with_a_read_only_configuration_forms_a_cluster_only_by_command_and_once(tmp_path):
    with MachineCluster(tmp_path, 1, "--data-directory", tmp_path / "disk") as cluster:
        cluster.start_processes([0], READ_ONLY_PREFIX)
        assert_waits(cluster, 0, "needs `dfamin cluster bootstrap`")
        assert "node 0 (" in cluster.wait_for_problem("dfamin cluster bootstrap")
        cluster.run_operator("bootstrap")
        assert cluster.run_json("jobs") == []
        cluster.stop_processes([0])
        shutil.rmtree(tmp_path / "disk")
        cluster.start_processes([0], READ_ONLY_PREFIX)
        assert "has run before" in cluster.run_operator("bootstrap", "--timeout", 3, exit_code=1).stderr


def test_second_bootstrap_leaves_the_job_of_the_absent_voter(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        shutil.copytree(cluster.directory, tmp_path / "original")
        cluster.start_processes([0, 1])
        cluster.run_operator("bootstrap")
        complete_job(cluster, "job", small_input)
        cluster.stop_processes([0, 1])
        for node_id in (1, 2):
            replace_directory(tmp_path / f"original/node-{node_id}", cluster.get_machine(node_id))
        cluster.start_processes([1, 2])
        assert "has run before" in cluster.run_operator("bootstrap", "--timeout", 5, exit_code=1).stderr
        assert_waits(cluster, 2, "creating the cluster needs")


def test_new_cluster_ignores_the_markers_of_an_earlier_one(tmp_path):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        cluster.stop_processes(range(3))
        config_file = cluster.get_machine(0) / "node.toml"
        cluster.run("cluster", "recover", "--config", config_file, "--accept-data-loss")
        shutil.rmtree(cluster.directory)
        cluster.create_directory()
        for node_id in range(3):
            machine = cluster.get_machine(node_id)
            shutil.rmtree(machine / "data")
            shutil.copytree(cluster.directory / f"node-{node_id}", machine, dirs_exist_ok=True)
        cluster.start_processes(range(3))
        cluster.run_operator("wait", "--min-nodes", 3)
        cluster.stop_processes([0])
        cluster.start_all()
        assert "event=rebuild_started" not in cluster.read_log(0)


def test_new_cluster_forms_beside_a_marker_from_before_its_credentials(tmp_path):
    with MachineCluster(tmp_path, 1) as cluster:
        marker = cluster.directory / "node-0/run/joined"
        marker.parent.mkdir()
        marker.touch()
        write_time = marker.stat().st_mtime - 2 * 24 * 3600  # Certificates are backdated by one day.
        os.utime(marker, (write_time, write_time))
        cluster.start_all()


def test_unnamed_marker_of_an_earlier_release_prevents_formation_and_is_reported(tmp_path):
    with MachineCluster(tmp_path, 1) as cluster:
        (cluster.directory / "node-0/run").mkdir()
        (cluster.directory / "node-0/run/joined").touch()
        cluster.start_processes([0])
        cluster.wait_for_problem("delete the file `joined`")
        cluster.run_operator("bootstrap", "--timeout", 3, exit_code=1)
        cluster.stop_processes([0])
        (cluster.get_machine(0) / "run/joined").unlink()
        cluster.start_all()


@pytest.mark.parametrize("restored", [["node-0"], ["node-0", "node-0.run"]])
def test_backup_from_before_the_growth_waits_for_the_later_voters(tmp_path, small_input, restored):
    with MachineCluster(tmp_path, 1, "--data-directory", tmp_path / "disk") as cluster:
        cluster.start_all()
        cluster.stop_processes([0], signal.SIGTERM)
        replace_directory(tmp_path / "disk", tmp_path / "backup")
        cluster.start_all()
        cluster.grow_to(3)
        _, digest = complete_job(cluster, "job", small_input)
        cluster.stop_processes(range(3))
        for name in restored:
            replace_directory(tmp_path / "backup" / name, tmp_path / "disk" / name)
        cluster.start_processes([0])
        assert_waits(cluster, 0, "later nodes [1, 2]")
        assert re.search("node 1 .*node 2 ", cluster.wait_for_problem("Silent voters"))
        cluster.start_all()
        assert_downloads(cluster, "job", digest)
        assert not any("event=fork_detected" in cluster.read_log(node_id) for node_id in range(3))


def test_restored_node_directory_resumes_only_if_the_cluster_has_not_grown(tmp_path, small_input):
    with MachineCluster(tmp_path, 1) as cluster:
        cluster.start_all()
        wait_until(lambda: cluster.read_saved_revision(0))
        cluster.stop_processes([0], signal.SIGTERM)
        replace_directory(cluster.get_machine(0), tmp_path / "backup")
        replace_directory(tmp_path / "backup", cluster.get_machine(0))
        assert not does_node_resume(cluster, 0)
        assert "cluster bootstrap" in cluster.wait_for_problem("may have grown")
        cluster.run_operator("wait", "--min-nodes", 1)
        cluster.grow_to(3)
        _, digest = complete_job(cluster, "job", small_input)
        cluster.stop_processes(range(3))
        for path in cluster.get_machine(0).iterdir():
            run_program("rm", "-r", path)
        run_program("cp", "-rT", tmp_path / "backup", cluster.get_machine(0))  # With new modification times.
        assert not does_node_resume(cluster, 0)
        shutil.rmtree(tmp_path / "backup/run")
        shutil.copy(next(cluster.directory.glob("node-0/formed-*")), tmp_path / "backup")  # It has no voters.
        cluster.stop_processes([0])
        replace_directory(tmp_path / "backup", cluster.get_machine(0))
        assert not does_node_resume(cluster, 0)
        cluster.run_operator("bootstrap", "--timeout", 3, exit_code=1)
        cluster.start_all()
        assert_downloads(cluster, "job", digest)


@needs_namespaces
def test_node_runs_although_its_formation_record_cannot_be_written(tmp_path):
    with MachineCluster(tmp_path, 1, "--data-directory", tmp_path / "disk") as cluster:
        cluster.start_processes([0], FULL_DISK_PREFIX)
        cluster.wait_for_problem("cannot write beside node.toml")
        cluster.run_operator("bootstrap")
        assert cluster.run_json("jobs") == []


@pytest.mark.parametrize("remedy", ["last_voter", "command", "setting"])
def test_rebooted_majority_resumes_only_when_no_rollback_can_lose_a_write(tmp_path, small_input, remedy):
    with MachineCluster(tmp_path, 5, *["--no-disk-rollback"] * (remedy == "setting")) as cluster:
        cluster.start_all()
        _, digest = complete_job(cluster, "job", small_input)
        cluster.stop_processes(range(5))
        for node_id in range(5 if remedy != "last_voter" else 2):
            cluster.simulate_reboot(node_id)
        cluster.start_processes(range(3 if remedy != "last_voter" else 4))
        if remedy != "setting":
            assert_waits(cluster, 0, f"nodes {[3, 4] if remedy == 'command' else [4]} do not answer")
            assert "cluster resume" in cluster.wait_for_problem("Rebooted voters: node 0 (")
        if remedy == "last_voter":
            cluster.start_processes([4])
        if remedy == "command":
            cluster.run_operator("resume", exit_code=2)
            cluster.run_operator("resume", "--no-disk-rollback")
        assert_downloads(cluster, "job", digest)
        assert complete_job(cluster, "later", small_input)[1] == digest


@pytest.mark.parametrize("is_running", [True, False])
def test_changed_permissions_are_no_restore(tmp_path, is_running):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        cluster.stop_processes([] if is_running else range(3), signal.SIGTERM)
        run_program("chmod", "--recursive", "go-rwx", *map(cluster.get_machine, range(3)))
        cluster.stop_processes(cluster.processes, signal.SIGTERM)
        cluster.start_processes([0, 1])
        cluster.run_operator("wait", "--min-nodes", 2)


def run_documented_command(cluster, node_id, step):
    """Runs the command that follows `step` in operations.md on a machine, and returns its exit code."""
    page = (PROJECT_DIRECTORY / "docs/reference/operations.md").read_text()
    command, = re.findall(f"{step}[^`]*`(.*?)`", page)
    return subprocess.run(["sh", "-c", command], cwd=cluster.get_machine(node_id)).returncode


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_documented_backup_restores_the_cluster(tmp_path, small_input, is_rebuilt):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        _, digest = complete_job(cluster, "job", small_input)
        cluster.stop_processes(range(3), signal.SIGTERM)
        for node_id in range(3):
            assert run_documented_command(cluster, node_id, "copy the data directory") == 0
        assert run_documented_command(cluster, 0, "copy the data directory") != 0  # The backup exists.
        cluster.start_all()
        if is_rebuilt:
            cluster.run_operator("recover")
            cluster.start_all()
        cluster.run("delete", "job")
        complete_job(cluster, "later", small_input)
        cluster.stop_processes(range(3), signal.SIGTERM)
        for node_id in range(3):
            assert run_documented_command(cluster, node_id, "replace the data directory") == 0
        cluster.start_all()
        assert [job["name"] for job in cluster.run_json("jobs")] == ["job"]
        assert_downloads(cluster, "job", digest)


def test_recovery_outranks_later_voters_and_revisions(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        kept_id, digest = complete_job(cluster, "kept", small_input)
        cluster.start_all()
        cluster.stop_processes([2])
        cluster.run_operator("add", cluster.get_host(3), *cluster.options)
        cluster.node_count = 4
        cluster.start_processes([3])
        cluster.run_operator("wait", "--min-nodes", 3)
        lost_id, _ = complete_job(cluster, "lost", small_input)
        cluster.stop_processes(cluster.processes)

        config_file = cluster.get_machine(2) / "node.toml"
        cluster.run("cluster", "recover", "--config", config_file, "--accept-data-loss")
        cluster.start_processes([2])
        cluster.run_operator("wait", "--min-nodes", 1)
        for _ in range(200):  # More writes than were lost.
            cluster.call_etcd(2, "kv/put", {"key": "eA=="})
        for node_id in (0, 1, 3):  # Release 0.4.0 demanded this step.
            shutil.rmtree(cluster.get_machine(node_id) / "data/etcd", ignore_errors=True)
        cluster.start_processes([0, 1, 3])
        cluster.run_operator("wait", "--min-nodes", 4)
        # The job is adopted, although its segments are on a node that the survivor never heard of.
        wait_until(lambda: cluster.get_job_code("lost", 2) == 200)
        assert {job["name"]: job["job_id"] for job in cluster.run_json("jobs")} == {"kept": kept_id,
                                                                                    "lost": lost_id}
        complete_job(cluster, "later", small_input)
        for name in ("kept", "lost", "later"):
            assert_downloads(cluster, name, digest)
            cluster.run("delete", name)
        assert cluster.run_json("jobs") == []


def test_new_members_agree_with_a_survivor_that_was_killed_after_a_write(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        cluster.run("upload", "job", small_input)
        write_key_to_database(cluster, 0, b"last-write")
        cluster.stop_processes(range(3))
        config_file = cluster.get_machine(0) / "node.toml"
        cluster.run("cluster", "recover", "--config", config_file, "--accept-data-loss")
        for node_id in (1, 2):
            for name in ("etcd", "cluster"):
                shutil.rmtree(cluster.get_machine(node_id) / "data" / name)
        cluster.start_all()
        cluster.run("submit", "job", "--wait", *cluster.make_digest_option(small_input))
        assert not any(re.search("differs from|is damaged", cluster.read_log(index)) for index in range(3))


def does_node_resume(cluster, node_id):
    """Starts the node, and returns whether it serves requests, or else logs why it does not rebuild etcd."""
    log_size = len(cluster.read_log(node_id))
    cluster.start_processes([node_id])
    return wait_until(lambda: re.search("registered at revision|event=rebuild_(failed|postponed)",
                                        cluster.read_log(node_id)[log_size:]))[0].startswith("registered")


def test_first_node_from_before_the_growth_yields_to_the_later_voters(tmp_path, small_input):
    with MachineCluster(tmp_path, 1) as cluster:
        shutil.copytree(cluster.directory / "node-0", tmp_path / "unstarted")
        cluster.start_all()
        cluster.stop_processes([0], signal.SIGTERM)
        # Like a backup of 0.3.0, it has no formation record.
        shutil.copytree(cluster.get_machine(0), tmp_path / "backup",
                        ignore=shutil.ignore_patterns("formed-*"))
        cluster.start_all()
        cluster.grow_to(3)
        _, digest = complete_job(cluster, "job", small_input)

        def assert_rejoins():
            cluster.start_processes([0])
            assert wait_until(lambda: {cluster.get_job_code("job", 0)} - {0, 503}) == {200}
            cluster.start_all()

        for image in ("unstarted", "backup"):
            cluster.stop_processes([0])
            replace_directory(tmp_path / image, cluster.get_machine(0))
            assert_rejoins()

        # The later voters return only after the node has begun to serve.
        cluster.stop_processes(range(3))
        replace_directory(tmp_path / "unstarted", cluster.get_machine(0))
        cluster.start_processes([0])
        wait_until(lambda: cluster.get_job_code("job", 0) == 404)
        cluster.start_processes([1])
        wait_until(lambda: "event=etcd_member_erased" in cluster.read_log(0))
        assert cluster.get_job_code("job", 0) in (0, 503)
        cluster.start_all()
        assert_downloads(cluster, "job", digest)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a backup copied back in place")
def test_changed_permissions_after_a_crash_are_no_restore(tmp_path):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        cluster.stop_processes(range(3))
        run_program("chmod", "--recursive", "go-rwx", cluster.get_machine(0))
        cluster.start_processes([1])
        assert does_node_resume(cluster, 0)
