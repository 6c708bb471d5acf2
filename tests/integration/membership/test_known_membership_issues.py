"""The README's known issues of membership and upgrades."""

import json
import os
import shutil
import signal
import time

import pytest
from support.earlier_releases import MISSING_BINARY_MESSAGE, find_release_binary
from support.local_cluster import BINARY, run_program, wait_until
from support.machine_cluster import MachineCluster


def mark_known_issue(reason):
    """Only pytest.fail counts, so that a failed set-up is not taken for the issue."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@mark_known_issue("a starting etcd member asks every other member in turn")
def test_silent_voter_does_not_delay_a_join(tmp_path):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.start_all()
        cluster.run_operator("add", cluster.get_host(3), *cluster.options)
        os.killpg(cluster.processes[0].pid, signal.SIGSTOP)
        cluster.start_processes([3])
        wait_until(lambda: "joining etcd as a learner" in cluster.read_log(3))
        time.sleep(8)
        if not (cluster.get_machine(3) / "data/etcd/member/wal").exists():
            pytest.fail("the learner has no log after 8 s")


def test_job_beside_a_coordinator_of_the_first_release_is_refused_with_a_reason(tmp_path, small_input):
    with MachineCluster(tmp_path, 3) as cluster:
        cluster.node_binary = find_release_binary("0.1.0") or pytest.skip(MISSING_BINARY_MESSAGE)
        shutil.rmtree(cluster.directory)
        run_program(cluster.node_binary, "cluster", "init", "--hosts", tmp_path / "hosts.txt",
                    "--directory", cluster.directory, *cluster.options)
        cluster.start_processes(range(3))
        wait_until(lambda: all(cluster.get_job_code("job", node_id) == 404 for node_id in range(3)))
        coordinator, = wait_until(
            lambda: {json.loads(cluster.send_request("GET", "/v1/cluster").body).get("coordinator")} - {None})
        cluster.node_binary = BINARY
        upgraded_nodes = sorted({0, 1, 2} - {coordinator})
        cluster.stop_processes(upgraded_nodes)
        cluster.start_processes(upgraded_nodes)
        cluster.write_client_config(cluster.config_file, cluster.get_address(upgraded_nodes[0]))
        submission = ("submit", "job", small_input, "--retry-timeout", 3)
        wait_until(lambda: f"records: node {coordinator}" in cluster.run(*submission, exit_code=1).stderr)
