"""`cluster recover` in combination with the other procedures of the manual."""

import itertools
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from support.etcd_faults import destroy_etcd
from support.job_steps import assert_downloads, complete_job, list_jobs
from support.local_cluster import wait_until
from support.machine_cluster import MachineCluster


def test_one_store_suffices_beside_emptied_nodes(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        complete_job(cluster, "job", small_input)
        expected_jobs = list_jobs(cluster)
        cluster.start_all()
        cluster.stop_processes(range(3), signal.SIGTERM)
        for node_id in (0, 2):
            shutil.rmtree(cluster.get_machine(node_id) / "data")
        cluster.start_processes(range(3))
        wait_until(lambda: "have no records" in cluster.read_log(1))  # Only the operator gives up most disks.
        cluster.run_operator("recover", exit_code=1)
        cluster.run_operator("recover", "--accept-data-loss")
        assert list_jobs(cluster) == expected_jobs


def test_removed_node_stays_removed_after_a_rebuild(tmp_path, small_input):
    with MachineCluster(tmp_path, 4) as cluster:
        cluster.start_all()
        _, digest = complete_job(cluster, "job", small_input)
        cluster.run_operator("remove", 0)
        destroy_etcd(cluster)
        cluster.start_processes(range(4))
        cluster.run_operator("recover")
        wait_until(lambda: [node["voter"] for node in cluster.get_status()["nodes"]].count(True) == 3)
        assert cluster.get_status()["nodes"][0]["state"] == "removed"
        cluster.stop_processes([0, 1])
        assert_downloads(cluster, "job", digest)


def test_added_node_that_has_not_started_survives_a_rebuild(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        _, digest = complete_job(cluster, "job", small_input)
        cluster.run_operator("add", cluster.get_host(3), *cluster.options)
        destroy_etcd(cluster)
        cluster.start_processes(range(3))
        cluster.run_operator("recover")
        assert_downloads(cluster, "job", digest)
        cluster.node_count = 4
        cluster.start_all()


def test_retired_node_brings_back_no_job_during_a_rebuild(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        complete_job(cluster, "deleted", small_input)
        cluster.run("upload", "kept", small_input)
        cluster.stop_processes([0])
        cluster.run_operator("add", cluster.get_host(3), *cluster.options)
        cluster.start_processes([3])
        wait_until(lambda: any("event=node_retired node=0" in cluster.read_log(node_id)
                               for node_id in (1, 2, 3)))
        cluster.run("delete", "deleted")
        _, digest = complete_job(cluster, "kept", small_input)
        expected_jobs = list_jobs(cluster)
        destroy_etcd(cluster)
        cluster.start_processes([0, 2, 3])
        cluster.run_operator("recover")
        assert list_jobs(cluster) == expected_jobs
        assert_downloads(cluster, "kept", digest)


def test_abandoned_rebuild_takes_nothing_back_if_its_node_is_emptied(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        complete_job(cluster, "deleted", small_input)
        cluster.run("upload", "kept", small_input)
        cluster.stop_processes([1, 2])
        cluster.run_operator("recover", "--accept-data-loss")
        cluster.stop_processes([0])
        cluster.start_processes([1, 2])
        cluster.run("delete", "deleted")
        _, digest = complete_job(cluster, "kept", small_input)
        expected_jobs = list_jobs(cluster)
        shutil.rmtree(cluster.get_machine(0) / "data")
        cluster.start_processes([0])
        cluster.run_operator("recover")
        cluster.start_all()
        assert list_jobs(cluster) == expected_jobs
        assert_downloads(cluster, "kept", digest)


def test_rebuilds_under_load_keep_every_answer(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster, ThreadPoolExecutor() as executor:
        cluster.start_all()
        stop_event = threading.Event()

        def run_client(client_index):
            jobs = {}
            for index in itertools.count():
                name = f"job-{client_index}-{index}"
                jobs[name] = complete_job(cluster, name, small_input)
                if index % 2:
                    cluster.run("delete", name)
                    del jobs[name]
                if stop_event.is_set():
                    return jobs

        clients = [executor.submit(run_client, index) for index in range(3)]
        try:
            for _ in range(4):
                complete_job(cluster, "pause", small_input)
                cluster.run("delete", "pause")
                cluster.run_operator("recover")
        finally:
            stop_event.set()
        expected_jobs = {name: job for client in clients for name, job in client.result().items()}
        assert list_jobs(cluster) == {name: (job[0], "complete") for name, job in expected_jobs.items()}
        for name, (_, digest) in expected_jobs.items():
            assert_downloads(cluster, name, digest)
