"""A volume with both the data and the runtime directory returns in an earlier state, without a reboot."""

import shutil
import signal

import pytest
from support.job_steps import assert_downloads, complete_job
from support.local_cluster import wait_until
from support.machine_cluster import MachineCluster, edit_state_file

STORE_FILES = ("data/records/log", "run/records-seal.json")
MARKER_KEYS_OF_0_5_0 = {"version", "identity", "stop", "boot_id", "revision", "promise", "disk",
                        "admitting_generation"}


def move_volume(source, destination):
    """Every file keeps its inode and its change time, as on a volume that is unmounted and mounted again."""
    destination.mkdir(exist_ok=True)
    for name in ("data", "run"):
        shutil.rmtree(destination / name, ignore_errors=True)
        (source / name).rename(destination / name)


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


def test_marker_of_an_earlier_release_is_no_rollback(tmp_path, small_input):
    """Release 0.5.0 writes such a marker on standby, and a full disk keeps it after the upgrade."""
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        _, digest = complete_job(cluster, "job", small_input)
        cluster.start_all()
        cluster.stop_processes(range(3))
        with edit_state_file(cluster.get_machine(1) / "run/records-seal.json") as marker:
            for key in marker.keys() - MARKER_KEYS_OF_0_5_0:
                del marker[key]
        cluster.start_processes([0, 1])
        wait_until(lambda: cluster.get_job_code("job", 1))
        assert (cluster.get_machine(1) / "run/seal.json").exists()
        assert_downloads(cluster, "job", digest)
