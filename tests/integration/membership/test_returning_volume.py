"""A volume with both the data and the runtime directory returns in an earlier state, without a reboot."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from support.job_steps import assert_downloads, complete_job
from support.known_issues import expect_failure, require_promise
from support.local_cluster import wait_until
from support.machine_cluster import MachineCluster, edit_state_file

STORE_FILES = ("data/records/log", "run/records-seal.json")
NEW_CONTAINER_PREFIX = ("unshare", "--map-root-user", "--mount", "sh", "-c",
                        'mount -t tmpfs none /dev/shm && exec "$@"', "sh")
needs_container = pytest.mark.skipif(
    subprocess.run([*NEW_CONTAINER_PREFIX, "stat", "--format=%W", "/dev/shm"], capture_output=True).stdout
    in (b"", b"0\n"), reason="needs mount namespaces, and the birth times of tmpfs")
MARKER_KEYS_OF_0_5_0 = {"version", "identity", "stop", "boot_id", "revision", "promise", "disk",
                        "admitting_generation"}


def move_volume(source, destination):
    """Every file keeps its inode and its change time, as on a volume that is unmounted and mounted again."""
    destination.mkdir(exist_ok=True)
    for name in ("data", "run"):
        shutil.rmtree(destination / name, ignore_errors=True)
        (source / name).rename(destination / name)


def find_witness(machine):
    [formation_record] = machine.glob("formed-*.json")
    cluster_name, node_id = formation_record.stem.removeprefix("formed-"), machine.name.split("-")[1]
    [path] = Path("/dev/shm").glob(f"dfamin-{cluster_name}-{node_id}-*.json")
    return path


def downgrade_marker(machine):
    with edit_state_file(machine / "run/records-seal.json") as marker:
        for key in marker.keys() - MARKER_KEYS_OF_0_5_0:
            del marker[key]


@pytest.mark.parametrize("fault", ["late_mount", "snapshot", "snapshot_of_an_earlier_store"])
def test_outdated_volume_counts_in_no_majority(tmp_path, small_input, fault):
    with MachineCluster(tmp_path, 3, "--no-disk-rollback") as cluster:
        cluster.start_all()
        machine, saved = cluster.get_machine(1), tmp_path / "volume"
        cluster.stop_processes([1], signal.SIGTERM)
        [formation_record] = machine.glob("formed-*.json")
        formation = formation_record.read_bytes()
        if fault == "snapshot":
            shutil.copytree(machine, saved)
        else:
            move_volume(machine, saved)
        cluster.start_all()
        cluster.stop_processes([2])
        _, digest = complete_job(cluster, "job", small_input)
        cluster.stop_processes([0, 1])
        if fault == "snapshot":
            for path in STORE_FILES:
                shutil.copyfile(saved / path, machine / path)
        else:
            move_volume(saved, machine)
        if fault == "snapshot_of_an_earlier_store":
            formation_record.write_bytes(formation)
        cluster.start_processes([1, 2])
        wait_until(lambda: cluster.get_job_code("job", 1) and cluster.get_job_code("job", 2))
        assert "--accept-data-loss" in cluster.run_operator("recover", exit_code=1).stderr
        assert cluster.get_job_code("job", 1) == 503
        assert not (machine / "run/seal.json").exists()  # Its etcd member counts as restored too.
        cluster.start_all()
        assert_downloads(cluster, "job", digest)


@pytest.mark.parametrize("fault", [
    "second_start", "marker_of_0_5_0",
    pytest.param("marker_of_0_5_0_in_new_container", marks=needs_container),
    pytest.param("marker_of_0_5_0_without_witness", marks=expect_failure())])
def test_snapshot_counts_in_no_majority_without_direct_evidence(tmp_path, small_input, fault):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        machine, saved = cluster.get_machine(1), tmp_path / "volume"
        cluster.stop_processes([1], signal.SIGTERM)
        shutil.copytree(machine, saved)
        cluster.start_all()
        cluster.stop_processes([2])
        _, digest = complete_job(cluster, "job", small_input)
        cluster.stop_processes([0, 1])
        for path in STORE_FILES:
            shutil.copyfile(saved / path, machine / path)
        if fault in ("second_start", "marker_of_0_5_0_without_witness"):
            find_witness(machine).unlink()
        if fault == "second_start":
            cluster.start_processes([1])
            wait_until(lambda: cluster.get_job_code("job", 1))
            cluster.stop_processes([1])
        else:
            downgrade_marker(machine)
        is_in_container = fault.endswith("container")
        if is_in_container:
            time.sleep(0.05)  # The times of files advance in ticks of up to 10 ms.
        cluster.start_processes([1], NEW_CONTAINER_PREFIX if is_in_container else ())
        cluster.start_processes([2])
        wait_until(lambda: cluster.get_job_code("job", 1) and cluster.get_job_code("job", 2))
        require_promise("--accept-data-loss" in cluster.run_operator("recover", exit_code=None).stderr,
                        "the snapshot counts in a majority")
        assert cluster.get_job_code("job", 1) == 503
        cluster.start_all()
        assert_downloads(cluster, "job", digest)


def test_witness_of_a_deleted_node_is_deleted_after_a_day(tmp_path):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        cluster.stop_processes(range(3))
        witnesses = [find_witness(cluster.get_machine(node_id)) for node_id in range(3)]
        for node_id in (1, 2):
            os.utime(witnesses[node_id], (0, 0))
        shutil.rmtree(cluster.get_machine(2))
        cluster.start_processes([0])
        wait_until(lambda: cluster.get_job_code("job", 0))
        assert [path.exists() for path in witnesses] == [True, True, False]


def test_marker_of_an_earlier_release_is_no_rollback(tmp_path, small_input):
    """Release 0.5.0 writes such a marker on standby, and a full disk keeps it after the upgrade."""
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        _, digest = complete_job(cluster, "job", small_input)
        cluster.start_all()
        cluster.stop_processes(range(3))
        downgrade_marker(cluster.get_machine(1))
        cluster.start_processes([0, 1])
        wait_until(lambda: cluster.get_job_code("job", 1))
        assert (cluster.get_machine(1) / "run/seal.json").exists()
        assert_downloads(cluster, "job", digest)
