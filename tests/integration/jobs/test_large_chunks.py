"""Automata whose chunks are larger than the pieces of release 0.4.0."""

import filecmp

import pytest
from support.earlier_releases import MISSING_BINARY_MESSAGE, find_release_binary
from support.local_cluster import LocalCluster, run_program

OLD_BINARY = find_release_binary("0.4.0")
pytestmark = pytest.mark.skipif(not OLD_BINARY, reason=MISSING_BINARY_MESSAGE)


@pytest.fixture(scope="module", params=["native", "sharded"])
def large_input(request, dfamin, tmp_path_factory):
    """Has chunks of 8,192 states. The result and the state map of the old release are beside it."""
    directory = tmp_path_factory.mktemp("large")
    dfamin.run("generate", "ids", "--states", 4_300_000, "--symbols", 16, "--numbering", request.param,
               "-o", directory / "input.dfa")
    run_program(OLD_BINARY, "minimize", directory / "input.dfa", "-o", directory / "expected.dfa",
                "--state-map", directory / "expected.map")
    yield directory / "input.dfa"
    for path in directory.iterdir():
        path.unlink()


def require_expected_download(run, job_name, large_input):
    directory = large_input.parent
    run("download", job_name, "-o", directory / "actual.dfa", "--state-map", directory / "actual.map")
    for extension in ("dfa", "map"):
        assert filecmp.cmp(directory / f"actual.{extension}", directory / f"expected.{extension}", False)


def make_old_runner(cluster):
    return lambda *arguments: run_program(OLD_BINARY, *map(str, arguments), env=cluster.environment)


@pytest.mark.parametrize("has_old_uploader", [False, True])
def test_old_and_new_clients_share_jobs(cluster, job_name, large_input, has_old_uploader, tmp_path):
    run_old = make_old_runner(cluster)
    (run_old if has_old_uploader else cluster.run)("submit", job_name, large_input, "--wait")
    for index, run in enumerate((run_old, cluster.run)):
        require_expected_download(run, job_name, large_input)
        run("download", job_name, "--part", "2/7", "-o", tmp_path / f"{index}.dfa")
    assert filecmp.cmp(tmp_path / "0.dfa", tmp_path / "1.dfa", False)
    cluster.run("delete", job_name)


def test_new_client_uses_old_cluster(job_name, large_input, tmp_path):
    cluster = LocalCluster(tmp_path / "cluster", 1)
    run_old = make_old_runner(cluster)
    try:
        run_old("cluster", "up", "--nodes", 1, "--threads", 2, "--directory", cluster.directory)
        cluster.run("submit", job_name, large_input, "--wait")
        require_expected_download(cluster.run, job_name, large_input)
    finally:
        run_old("cluster", "down", "--directory", cluster.directory)
        cluster.delete_data()
