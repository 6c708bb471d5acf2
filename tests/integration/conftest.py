import itertools
from contextlib import ExitStack, contextmanager

import pytest
from support.local_cluster import CommandRunner, LocalCluster
from support.small_automata import read_table

JOB_NUMBERS = itertools.count()


@contextmanager
def run_cluster(tmp_path_factory, node_count):
    cluster = LocalCluster(tmp_path_factory.mktemp("cluster"), node_count)
    try:
        cluster.start_nodes()
        yield cluster
    finally:
        cluster.stop_nodes()
        cluster.delete_data()


@pytest.fixture(scope="session")
def dfamin():
    return CommandRunner()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Three nodes that all tests share. A test that injects faults uses `start_cluster` instead."""
    with run_cluster(tmp_path_factory, 3) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def start_cluster(tmp_path_factory):
    """A function that starts a cluster of `node_count` nodes for this test alone."""
    with ExitStack() as stack:
        yield lambda node_count: stack.enter_context(run_cluster(tmp_path_factory, node_count))


@pytest.fixture
def start_small_cluster(tmp_path):
    clusters = []

    def start(node_count, memory_mib, thread_count=1):
        clusters.append(LocalCluster(tmp_path / "cluster", node_count))
        clusters[0].start_nodes("--threads", thread_count, "--memory-mib", memory_mib)
        return clusters[0]

    yield start
    clusters[0].stop_nodes()
    clusters[0].delete_data()


@pytest.fixture
def load_files(dfamin, tmp_path):
    """A function that returns the rows and the start state that `convert` reads from its arguments."""
    def convert_to_table(*arguments):
        dfamin.run("convert", *arguments, "-o", tmp_path / "loaded.dfa")
        return read_table(tmp_path / "loaded.dfa")
    return convert_to_table


@pytest.fixture
def job_name():
    return f"job-{next(JOB_NUMBERS)}"


@pytest.fixture(scope="session")
def small_input(dfamin, tmp_path_factory):
    path = tmp_path_factory.mktemp("input") / "small.dfa"
    dfamin.run("generate", "ids", "--states", 20_000, "--reduction", 2, "-o", path)
    return path


@pytest.fixture(scope="session")
def complete_job(cluster, small_input):
    """The status of a complete job of the shared cluster. Tests must leave the job as it is."""
    return cluster.run_json("submit", "complete-job", small_input, "--workers", 3, "--wait")
