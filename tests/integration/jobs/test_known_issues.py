"""Each test states a promise that is known to be broken. The README lists them."""

import signal
import subprocess

import pytest
from support.job_steps import SCRATCH_RETENTION, get_lowest_resumed_round, hold_deep_job
from support.known_issues import KnownIssueError, require_promise
from support.local_cluster import wait_until
from support.recorded_cluster import restore_cluster
from support.small_automata import write_text


pytestmark = pytest.mark.xfail(raises=KnownIssueError, strict=True)


@pytest.mark.compute_bound
def test_eleven_nodes_outlast_the_loss_of_five_voters(start_cluster):
    cluster = start_cluster(11)

    def list_nine_voters():
        voters = [node["id"] for node in cluster.run_json("cluster", "status")["nodes"] if node["voter"]]
        return len(voters) == 9 and voters

    for node_id in wait_until(list_nine_voters)[:5]:
        cluster.signal_node(node_id, signal.SIGKILL)
    for _ in range(20):  # The etcd members end shortly after their nodes.
        process = cluster.run("jobs", exit_code=None)
        require_promise(process.returncode == 0, process.stderr)


def test_job_keeps_its_rounds_after_a_lost_checkpoint(start_cluster, tmp_path):
    cluster, path = start_cluster(3), tmp_path / "deep.dfa"
    cluster.run("generate", "layered", "--states", 200_000, "--symbols", 8, "--depth", 2000, "-o", path)
    with hold_deep_job(cluster, path, cluster.run_json("minimize", path, "-o", tmp_path / "out.dfa")) as held:
        cluster.stop_nodes()
    for pack in cluster.directory.glob(f"node-*/data/fragments/*-{SCRATCH_RETENTION}-*.pack"):
        pack.unlink()
    cluster.start_nodes()
    status = cluster.run_json("wait", "deep")
    require_promise(get_lowest_resumed_round(status, held) >= held["committed_round"], status["recoveries"])


def test_result_that_is_compressed_onto_an_older_one_has_its_own_names(dfamin, tmp_path):
    for name in "ab":
        text = f"0\t1\t{name}\t{name}\n1\n"
        dfamin.run("minimize", write_text(tmp_path / "rules.att", text), "-o", tmp_path / "out.dfa")
        subprocess.check_call(["gzip", "-f", tmp_path / "out.dfa"])
    process = dfamin.run("convert", tmp_path / "out.dfa.gz", "-o", "-", exit_code=None)
    require_promise(process.returncode == 0, process.stderr)
    assert process.stdout == text


def test_named_copy_outlasts_its_unnamed_source(dfamin, tmp_path):
    source, copy = tmp_path / "out.dfa", tmp_path / "out.dfa.zst"
    dfamin.run("minimize", write_text(tmp_path / "numbers.att", "0 1 1\n1 2 2\n2\n"), "-o", source)
    dfamin.run("convert", source, "--symbol-table", write_text(tmp_path / "names", "a 1\nb 2\n"), "-o", copy)
    source.unlink()
    process = dfamin.run("convert", copy, "-o", "-", exit_code=None)
    require_promise(process.returncode == 0, process.stderr)
    assert "a" in process.stdout


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_job_keeps_its_rounds_after_an_upgrade_from_before_0_3_0(tmp_path, release):
    with restore_cluster(tmp_path, release) as cluster:
        cluster.start_nodes()
        status = cluster.run_json("wait", "running")
    require_promise(status["attempt"] == 1 and get_lowest_resumed_round(status) > 0, status["recoveries"])
