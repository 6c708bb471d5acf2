"""The nodes rebuild etcd from their records, by themselves or for `cluster recover`."""

import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster_steps import replace_directory, request_recovery
from support.earlier_releases import MISSING_BINARY_MESSAGE, find_release_binary
from support.etcd_faults import destroy_etcd
from support.job_steps import assert_downloads, complete_job, get_lowest_resumed_round, list_jobs
from support.local_cluster import BINARY, run_program, wait_until
from support.machine_cluster import MachineCluster
from support.pause_points import JobPause

CANCELLED_STATE = b'"state":6'  # In a stored job record.


def test_jobs_of_every_state_survive_the_loss_of_all_databases(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster, JobPause("running", min_round=3, is_save=True) as pause:
        cluster.start_all()
        _, digest = complete_job(cluster, "complete", small_input)
        complete_job(cluster, "deleted", small_input)
        cluster.run("delete", "deleted")
        cluster.run("upload", "uploading", small_input)
        cluster.run("submit", "running", small_input, "--workers", 3)
        paused = pause.wait_until_reached(cluster)
        for name in ("queued", "cancelled"):  # With fewer workers, they would start on a node that is late.
            cluster.run("submit", name, small_input, "--workers", 3)
        cluster.run("cancel", "cancelled")
        expected_jobs = list_jobs(cluster)

        destroy_etcd(cluster)
        cluster.start_processes(range(3))
        pause.wait_until_reached(cluster)
        assert list_jobs(cluster) == expected_jobs
        pause.release_job()
        status = cluster.run_json("wait", "running")
        assert status["attempt"] == 1
        assert get_lowest_resumed_round(status, paused) >= paused["committed_round"]
        cluster.run("submit", "uploading", *cluster.make_digest_option(small_input), "--wait")
        cluster.run("wait", "queued")
        cluster.start_all()
        for name in ("complete", "running", "queued", "uploading"):
            assert_downloads(cluster, name, digest)
        cluster.stop_processes([0])  # It was the only voter of the new etcd.
        assert complete_job(cluster, "deleted", small_input)[1] == digest


def test_nodes_that_miss_a_rebuild_rejoin(tmp_path, small_input):
    with MachineCluster(tmp_path, 5) as cluster:
        cluster.start_all()
        _, digest = complete_job(cluster, "deleted", small_input)
        cluster.stop_processes([0])
        os.killpg(cluster.processes[1].pid, signal.SIGSTOP)
        assert "nodes 0, 1 rejoin" in cluster.run_operator("recover").stderr
        cluster.run("delete", "deleted")
        complete_job(cluster, "later", small_input)
        os.killpg(cluster.processes[1].pid, signal.SIGCONT)
        cluster.start_all()
        assert all("event=etcd_member_erased" in cluster.read_log(node_id) for node_id in (0, 1, 3, 4))
        cluster.stop_processes([2, 3])
        assert list(list_jobs(cluster)) == ["later"]
        assert_downloads(cluster, "later", digest)


def forget_job_on_node_1(cluster, input_file, fault):
    """Only the nodes 0 and 1 store a job. Then 0 stops, and 1 has `fault`. Returns the job's digest."""
    cluster.start_all()
    data_directory = cluster.get_machine(1) / "data"
    cluster.stop_processes([1], signal.SIGTERM)
    replace_directory(data_directory, cluster.root / "backup")
    cluster.start_all()
    cluster.stop_processes([2], signal.SIGTERM)
    _, digest = complete_job(cluster, "job", input_file)
    cluster.stop_processes([0, 1], signal.SIGTERM)
    destroy_etcd(cluster)
    if fault == "restored":
        replace_directory(cluster.root / "backup", data_directory)
    elif fault == "incremental":  # Like `rsync --archive`, which skips unchanged files.
        run_program("cp", "--archive", "-T", cluster.root / "backup/records", data_directory / "records")
    elif fault == "emptied":
        shutil.rmtree(data_directory)
    else:
        cluster.simulate_reboot(1)
    cluster.start_processes([1, 2])
    return digest


@pytest.mark.parametrize("fault", ["restored", "incremental", "emptied", "rebooted"])
def test_rebuild_waits_for_the_only_node_that_may_have_a_job(tmp_path, small_input, fault):
    with MachineCluster(tmp_path, 3) as cluster:
        digest = forget_job_on_node_1(cluster, small_input, fault)
        message = cluster.run_operator("recover", exit_code=1).stderr
        assert "nodes [0] do not answer, the nodes [1] have" in message
        assert ("--no-disk-rollback" in message) == (fault == "rebooted")
        wait_until(lambda: "event=rebuild_due" in cluster.read_log(1) + cluster.read_log(2))
        assert {cluster.get_job_code("job", node_id) for node_id in (1, 2)} == {503}
        assert cluster.count_rebuilds() == 0
        if fault == "rebooted":
            cluster.run_operator("recover", "--no-disk-rollback")
        else:
            cluster.run_operator("recover", "--no-disk-rollback", exit_code=1)
            cluster.start_processes([0])
        assert_downloads(cluster, "job", digest)
        cluster.start_all()


def test_job_whose_loss_was_accepted_returns_with_its_node(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        digest = forget_job_on_node_1(cluster, small_input, "restored")
        cluster.run_operator("recover", "--accept-data-loss")
        assert list_jobs(cluster) == {}
        cluster.start_processes([0])
        wait_until(lambda: list_jobs(cluster))
        assert_downloads(cluster, "job", digest)


def test_minority_continues_alone_and_the_majority_joins_it(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        _, digest = complete_job(cluster, "earlier", small_input)
        cluster.stop_processes([0])
        complete_job(cluster, "missed", small_input)
        cluster.stop_processes([1, 2])
        cluster.start_processes([0])
        cluster.run_operator("recover", "--accept-data-loss")
        assert list(list_jobs(cluster)) == ["earlier"]
        cluster.start_all()
        wait_until(lambda: len(list_jobs(cluster)) == 2)
        for name in ("earlier", "missed"):
            assert_downloads(cluster, name, digest)


def test_unpublished_end_is_ignored_after_a_rebuild(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster, JobPause("job") as pause:
        cluster.start_all()
        cluster.run("submit", "job", small_input, "--workers", 3)
        pause.wait_until_reached(cluster)
        coordinator = cluster.get_status()["coordinator"]
        other_ids = {0, 1, 2} - {coordinator}
        for node_id in other_ids:  # Their etcd members continue.
            cluster.processes[node_id].send_signal(signal.SIGSTOP)
        assert cluster.send_request("POST", "/v1/jobs/job/cancel", node_id=coordinator).status == 503
        store = cluster.get_machine(coordinator) / "data/records/log"
        wait_until(lambda: CANCELLED_STATE in store.read_bytes())
        destroy_etcd(cluster)
        cluster.start_processes(other_ids)
        cluster.run_operator("recover")
        cluster.start_all()
        pause.release_job()
        assert_downloads(cluster, "job", cluster.run_json("wait", "job")["digest"])


def test_interrupted_and_concurrent_rebuilds_lose_nothing(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        _, digest = complete_job(cluster, "job", small_input)
        cluster.stop_processes([0])
        # The new member starts once the command has ended, and refuses the import that follows the promises.
        cluster.wrap_etcd([0], 'case "$*" in *etcd-import*) '
                               f'until [ -e {tmp_path}/start ]; do sleep 0.1; done; '
                               'exec etcd "$@" --max-request-bytes=300; esac; exec etcd "$@"')
        cluster.start_all()
        with cluster.start_process("cluster", "recover", "--directory", cluster.directory,
                                   stderr=subprocess.DEVNULL):
            wait_until((cluster.get_machine(0) / "data/etcd-import").exists)
        (tmp_path / "start").touch()
        wait_until(lambda: "request is too large" in cluster.read_log(0))
        cluster.stop_processes([0])

        def has_rebuilt():
            """The old etcd has a quorum, but must not answer."""
            has_answered = cluster.get_job_code("job", 1) not in (0, 503)
            assert not has_answered or "event=generation_changed" in cluster.read_log(1)
            return has_answered

        wait_until(has_rebuilt)
        cluster.wrap_etcd([0], 'exec etcd "$@"')
        cluster.start_processes([0])
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda _: cluster.run_operator("recover"), range(3)))
        cluster.start_all()
        assert_downloads(cluster, "job", digest)


@pytest.mark.parametrize("is_automatic", [False, True])
def test_another_node_rebuilds_if_the_first_cannot_run_etcd(tmp_path, small_input, is_automatic):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        _, digest = complete_job(cluster, "job", small_input)
        cluster.wrap_etcd([0], 'case "$*" in *etcd-import*) exit 1; esac; exec etcd "$@"')
        if is_automatic:
            destroy_etcd(cluster)
            cluster.start_processes(range(3))
            wait_until(cluster.count_rebuilds)
        else:
            cluster.stop_processes([0], signal.SIGTERM)
            cluster.start_all()
            assert "node 0 cannot rebuild" in cluster.run_operator("recover").stderr
        assert_downloads(cluster, "job", digest)


@pytest.mark.compute_bound
def test_job_resumes_after_the_machines_of_all_voters_are_destroyed(tmp_path, small_input):
    with MachineCluster(tmp_path, 31) as cluster, JobPause("job", min_round=3, is_save=True) as pause:
        cluster.start_all()
        _, digest = complete_job(cluster, "complete", small_input)
        cluster.run("submit", "job", small_input, "--workers", 4)
        paused = pause.wait_until_reached(cluster)
        cluster.start_all()
        voters = [node["id"] for node in cluster.get_status()["nodes"] if node["voter"]]
        cluster.stop_processes(voters)
        for node_id in voters:
            shutil.rmtree(cluster.get_machine(node_id))
        wait_until(cluster.count_rebuilds)
        pause.release_job()
        status = cluster.run_json("wait", "job")
        assert status["attempt"] == 1
        assert get_lowest_resumed_round(status, paused) >= paused["committed_round"]
        for name in ("complete", "job"):
            assert_downloads(cluster, name, digest)
        assert all(process.poll() is None for process in cluster.processes.values())


def test_rebuilds_that_are_requested_of_several_stopped_nodes_end_in_one_cluster(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        assert "is running" in request_recovery(cluster, 0, exit_code=2).stderr
        _, digest = complete_job(cluster, "job", small_input)
        destroy_etcd(cluster)
        assert "no node" in cluster.run_operator("recover", "--timeout", 1, exit_code=1).stderr
        for node_id in range(3):
            request_recovery(cluster, node_id)
        cluster.start_all()
        assert_downloads(cluster, "job", digest)
        assert not list(tmp_path.glob("machine-*/run/rebuild-*"))


def stop_after_log_sync(cluster, node_id):
    """Only an etcd that gets SIGTERM syncs its commit index. A recovery by 0.3.0 needs that, because the
    databases diverge if the survivor has applied entries beyond it."""
    process_id = cluster.processes[node_id].pid
    member_id = int(run_program("pgrep", "--parent", str(process_id), "etcd"))
    os.kill(process_id, signal.SIGSTOP)
    os.kill(member_id, signal.SIGTERM)
    wait_until(lambda: run_program("ps", "-o", "stat=", "-p", str(member_id)).startswith("Z"))
    cluster.stop_processes([node_id])


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_cluster_that_an_earlier_release_recovered_opens_and_can_be_rebuilt(tmp_path, small_input, release):
    old_binary = find_release_binary(release) or pytest.skip(MISSING_BINARY_MESSAGE)
    with MachineCluster(tmp_path, 3) as cluster:
        shutil.rmtree(cluster.directory)
        run_program(old_binary, "cluster", "init", "--hosts", tmp_path / "hosts.txt", "--directory",
                    cluster.directory, *cluster.options)
        cluster.node_binary = old_binary
        names = ["first", "second", "third"]
        for name in names:
            cluster.start_all()
            run_program(old_binary, "submit", name, small_input, "--wait", env=cluster.environment)
            if release == "0.3.0" and name != names[-1]:
                stop_after_log_sync(cluster, 0)
            cluster.stop_processes(cluster.processes, signal.SIGTERM)
            if name == names[-1]:
                break
            assert "with that release" in request_recovery(cluster, 0, exit_code=2).stderr
            run_program(old_binary, "cluster", "recover", "--config", cluster.get_machine(0) / "node.toml",
                        "--accept-data-loss")
            for node_id in (1, 2):
                shutil.rmtree(cluster.get_machine(node_id) / "data/etcd")
                (cluster.get_machine(node_id) / "data/cluster/state.json").unlink()
        cluster.node_binary = BINARY
        cluster.start_all()
        expected_jobs = list_jobs(cluster)
        assert list(expected_jobs) == names
        for is_rebuilt in (False, True):
            if is_rebuilt:
                cluster.run_operator("recover")
            assert list_jobs(cluster) == expected_jobs
            for name in names:
                assert_downloads(cluster, name, cluster.run_json("status", name)["digest"])
