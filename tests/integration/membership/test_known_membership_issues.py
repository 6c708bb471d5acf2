"""The README's known issues of membership and upgrades."""

import os
import signal
import time

import pytest
from support.local_cluster import wait_until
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
