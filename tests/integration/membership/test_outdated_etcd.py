"""All etcd databases are outdated or damaged alike, or a rebuild finds only outdated stores."""

import shutil
import signal

import pytest
from support.cluster_steps import replace_directory
from support.etcd_faults import LOST_REVISION_COUNT, raise_etcd_revision, restore_directories, save_databases
from support.job_steps import assert_downloads, complete_job
from support.local_cluster import wait_until
from support.machine_cluster import MachineCluster
from support.pause_points import JobPause


def restore_databases(cluster):
    restore_directories(cluster)
    cluster.postpone_rebuilds()
    cluster.start_processes(range(cluster.node_count))
    cluster.wait_for_problem("lost revisions")


def end_refusal(cluster, remedy):
    if remedy == "recover":
        cluster.run_operator("recover")
    else:
        raise_etcd_revision(cluster, 2 * LOST_REVISION_COUNT)


@pytest.mark.parametrize("remedy", ["recover", "later_revisions"])
def test_rolled_back_etcd_replaces_no_end(tmp_path, small_input, remedy):
    with MachineCluster(tmp_path, 3) as cluster, JobPause("job") as pause:
        cluster.start_all()
        cluster.run("submit", "job", small_input, "--workers", 3)
        pause.wait_until_reached(cluster)
        save_databases(cluster)
        pause.release_job()
        status = cluster.run_json("wait", "job")
        pause.move_to()
        restore_databases(cluster)
        assert cluster.send_request("POST", "/v1/jobs/job/cancel").status == 503
        end_refusal(cluster, remedy)
        later_status = cluster.run_json("status", "job", exit_code=None)
        assert (later_status["state"], later_status["finished_at"]) == ("complete", status["finished_at"])
        assert_downloads(cluster, "job", status["digest"])


@pytest.mark.parametrize("remedy", ["recover", "later_revisions"])
def test_rolled_back_etcd_takes_back_no_committed_round(tmp_path, small_input, remedy):
    with MachineCluster(tmp_path, 3) as cluster, JobPause("job", min_round=1, is_save=True) as pause:
        cluster.start_all()
        cluster.run("submit", "job", small_input, "--workers", 3)
        pause.wait_until_reached(cluster)
        save_databases(cluster)
        pause.move_to(min_round=4, is_save=True)
        committed_round = pause.wait_until_reached(cluster)["committed_round"]
        pause.move_to()
        cluster.stop_processes(range(3))  # Until then, the job may be scheduled again in order to grow.
        logs = [cluster.read_log(node_id) for node_id in range(3)]
        restore_databases(cluster)
        assert not any("event=job_scheduled" in cluster.read_log(node_id).removeprefix(log)
                       for node_id, log in enumerate(logs))
        end_refusal(cluster, remedy)
        assert pause.wait_until_reached(cluster)["committed_round"] >= committed_round
        pause.release_job()
        status = cluster.run_json("wait", "job")
        assert status["attempt"] == 1
        assert_downloads(cluster, "job", status["digest"])


def test_value_that_is_damaged_in_all_databases_is_rebuilt(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        job_id, digest = complete_job(cluster, "job", small_input)
        cluster.start_all()
        cluster.stop_processes(range(3), signal.SIGTERM)
        for path in tmp_path.glob("machine-*/data/etcd/member/snap/db"):
            content = path.read_bytes()
            assert b'"state":4' in content
            with open(path, "r+b") as database:
                database.write(content.replace(b'"state":4', b'"state":5'))
        cluster.postpone_rebuilds()
        cluster.start_processes(range(3))
        cluster.run("status", "job", "--retry-timeout", 5, exit_code=1)
        cluster.wait_for_problem("cluster recover")
        cluster.run_operator("recover")
        assert cluster.run_json("status", "job")["job_id"] == job_id
        assert_downloads(cluster, "job", digest)


@pytest.mark.parametrize("fault", ["restored", "rolled_back"])
def test_rebuild_from_before_the_growth_waits_for_the_later_nodes(tmp_path, small_input, fault):
    with MachineCluster(tmp_path, 1) as cluster:
        cluster.start_all()
        machine = cluster.get_machine(0)
        cluster.stop_processes([0], signal.SIGTERM)
        shutil.copytree(machine, tmp_path / "backup")
        cluster.start_all()
        cluster.grow_to(3)
        _, digest = complete_job(cluster, "job", small_input)
        cluster.stop_processes(range(3))
        if fault == "restored":
            replace_directory(tmp_path / "backup/data", machine / "data")
        else:  # The files keep their identity, as in a snapshot of the disk.
            for path in ("data/records/log", "run/records-seal.json"):
                shutil.copyfile(tmp_path / "backup" / path, machine / path)
            cluster.simulate_reboot(0)
        cluster.start_processes([0])
        assert "later nodes [1, 2]" in cluster.run_operator("recover", exit_code=1).stderr
        cluster.start_processes([1, 2])
        cluster.run_operator("recover")
        assert_downloads(cluster, "job", digest)


def test_rebuild_of_a_working_fork_waits_for_the_later_nodes(tmp_path, small_input):
    with MachineCluster(tmp_path, 1) as cluster:
        shutil.copytree(cluster.directory / "node-0", tmp_path / "image")
        cluster.start_all()
        cluster.grow_to(3)
        _, digest = complete_job(cluster, "job", small_input)
        cluster.stop_processes(range(3))
        replace_directory(tmp_path / "image", cluster.get_machine(0))
        cluster.start_processes([0])
        wait_until((cluster.get_machine(0) / "run/records-seal.json").exists)
        assert "later nodes [1, 2]" in cluster.run_operator("recover", exit_code=1).stderr
        cluster.start_all()
        assert_downloads(cluster, "job", digest)


def test_removed_node_can_stop_as_soon_as_the_command_returns(tmp_path):
    with MachineCluster(tmp_path, 1) as cluster:
        cluster.start_all()
        for node_id in range(1, 5):
            cluster.run_operator("add", cluster.get_host(node_id), *cluster.options)
            cluster.start_processes([node_id])
            cluster.run_operator("wait", "--min-nodes", 2)
            cluster.run_operator("remove", node_id)
            cluster.stop_processes([node_id])
            assert cluster.run_json("jobs") == []
