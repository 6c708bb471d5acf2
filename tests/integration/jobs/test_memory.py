"""Jobs on nodes with little memory."""

import os
import random
import re
import resource
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.job_steps import create_job, list_fault_causes
from support.local_cluster import read_process_bytes, wait_until
from support.part_files import encode_part, write_parts
from support.pause_points import JobPause
from support.small_automata import write_table

MEBIBYTE = 1 << 20
SPILLING_LIMIT_MIB = 215


def restart_with_limit(cluster, node_ids, limit_mib):
    cluster.stop_nodes()
    for node_id in node_ids:
        path = cluster.directory / f"node-{node_id}/node.toml"
        path.write_text(re.sub(r"limit_mib = \d+", f"limit_mib = {limit_mib}", path.read_text()))
    cluster.start_nodes()


def write_wide_tree(path, state_count, symbol_count):
    """Each row compresses to a few bytes, but has all children of the root, the last state, as targets."""
    generator = random.Random(5)
    root = state_count - 1
    rows = []
    for state in range(state_count):
        targets = list(range(root - symbol_count, root))
        if symbol_count <= state < root:
            targets[generator.randrange(symbol_count)] = state - symbol_count
        rows.append((generator.randrange(3), *targets))
    return write_table(path, rows, root)


def test_small_nodes_stay_within_their_limit_and_number_blocks_alike(start_small_cluster, tmp_path):
    limit_mib = 200
    cluster = start_small_cluster(3, limit_mib)
    random_input = tmp_path / "random.dfa"
    cluster.run("generate", "random", "--states", 160_000, "-o", random_input)
    for path in (write_wide_tree(tmp_path / "tree.dfa", 20_000, 2048), random_input):
        expected = cluster.run_json("minimize", path, "-o", tmp_path / "minimal.dfa", "--threads", 2)
        status = cluster.run_json("submit", path.stem, path, "--workers", 1, "--wait")
        assert status["digest"] == expected["digest"]
        assert status["numbering_digest"] == expected["numbering_digest"]
        for node_id in range(3):
            assert read_process_bytes(cluster.get_process_id(node_id), "VmHWM") <= limit_mib * MEBIBYTE


@pytest.mark.parametrize(("state_count", "large_limit_mib", "small_limit_mib"),
                         [(2_000_000, 208, 128), (1_000_000, 144, 100)])
def test_smaller_node_gets_a_smaller_share(start_small_cluster, dfamin, tmp_path, state_count,
                                           large_limit_mib, small_limit_mib):
    cluster = start_small_cluster(3, large_limit_mib)
    restart_with_limit(cluster, [2], small_limit_mib)
    path = tmp_path / "input.dfa"
    expected = cluster.run_json("generate", "ids", "--states", state_count, "-o", path)
    assert get_least_limit_mib(dfamin, path, 3) > small_limit_mib  # Equal shares do not fit.
    status = cluster.run_json("submit", "unequal", path, "--wait")
    assert status["minimal_state_count"] == expected["minimal_state_count"]
    has_slow_worker = any("slower than the others" in entry["cause"] for entry in status["recoveries"])
    assert sorted(status["workers"]) == [0, 1, 2] or has_slow_worker


def test_check_of_a_large_label_table_stays_within_the_limit(start_small_cluster, tmp_path):
    cluster = start_small_cluster(1, 128)
    first, second = write_parts(tmp_path, [encode_part(b"DFATABLE", [2, 1], first_state=state, row_count=1)
                                           for state in (0, 1)])
    rows = "".join(f"LABEL,{rule_id}\n" for rule_id in range(12))
    with (tmp_path / "labels.csv").open("w") as table:  # Its gaps make the node read the first part.
        table.writelines(rows.replace("LABEL", str(2 * index)) for index in range(1, 1_000_001))
    job = ["labeled", *create_job(cluster, "labeled")]
    cluster.run("upload", *job, first)
    cluster.run("upload", *job, second, "--label-table", tmp_path / "labels.csv")
    cluster.run("submit", *job, "--wait")
    assert read_process_bytes(cluster.get_process_id(0), "VmHWM") <= 128 * MEBIBYTE


def test_accepted_job_with_wide_rows_completes_on_the_least_supported_limit(start_small_cluster, tmp_path):
    cluster = start_small_cluster(1, 128)
    path = write_wide_tree(tmp_path / "wide.dfa", 17_000, 4096)
    expected = cluster.run_json("minimize", path, "-o", tmp_path / "minimal.dfa", "--threads", 2)
    status = cluster.run_json("submit", "wide", path, "--wait")
    assert (status["digest"], status["attempt"]) == (expected["digest"], 1)
    assert read_process_bytes(cluster.get_process_id(0), "VmHWM") <= 128 * MEBIBYTE


def test_job_that_cannot_fit_stalls_with_the_figures_and_the_queue_moves_on(start_small_cluster, tmp_path):
    # The estimate is small, but the buffers of a rank for rows of 4,096 symbols are not.
    cluster = start_small_cluster(1, 128)
    restart_with_limit(cluster, [0], 82)
    path = write_wide_tree(tmp_path / "wide.dfa", 17_000, 4096)
    cluster.run("submit", "wide", path)
    cluster.run("submit", "next", write_table(tmp_path / "next.dfa", [(0, 1), (1, 0)]), "--wait")
    message = cluster.run("wait", "wide", exit_code=1).stderr
    assert re.search(r"stalled.* more than the cluster's [\d.]+ MB .* in use.* memory_limit_mib 82", message)
    cluster.run("download", "next", "-o", tmp_path / "result.dfa")  # Transfers are no longer paused.

    restart_with_limit(cluster, [0], 1024)
    expected = cluster.run_json("minimize", path, "-o", tmp_path / "minimal.dfa")
    status = cluster.run_json("wait", "wide")
    assert (status["digest"], status["attempt"]) == (expected["digest"], 1)


def test_job_that_clearly_cannot_fit_is_refused_at_its_first_part(start_small_cluster, tmp_path):
    cluster = start_small_cluster(1, 512)
    cluster.run("generate", "random", "--states", 100_000_000, "--part", "0/100000", "-o", tmp_path / "0.dfa")
    assert "does not fit" in cluster.run("upload", "huge", tmp_path / "0.dfa", exit_code=1).stderr
    assert cluster.run_json("jobs") == []


def test_estimate_names_the_least_limit_that_accepts_the_job(start_small_cluster, dfamin, tmp_path):
    parts = [tmp_path / f"{index}.dfa" for index in range(2)]
    for index, path in enumerate(parts):
        expected = dfamin.run_json("generate", "ids", "--states", 10**6, "--part", f"{index}/2", "-o", path)
    options = ("--nodes", 3, "--memory-mib")
    limit_mib = dfamin.run_json("estimate", *parts, *options, 1)["memory_bytes_per_node"] // MEBIBYTE
    assert dfamin.run_json("estimate", *parts, *options, limit_mib)["min_node_count"] <= 3
    assert dfamin.run_json("estimate", *parts, *options, limit_mib - 1)["min_node_count"] > 3
    sample = dfamin.run_json("estimate", parts[1], *options, 1)
    assert sample["memory_bytes_per_node"] == pytest.approx(limit_mib * MEBIBYTE, rel=0.1)
    assert sample["min_node_count"] is None

    cluster = start_small_cluster(3, limit_mib - 1)
    assert "does not fit" in cluster.run("submit", "tight", *parts, exit_code=1).stderr
    restart_with_limit(cluster, range(3), limit_mib)
    status = cluster.run_json("submit", "tight", *parts, "--wait")
    assert status["minimal_state_count"] == expected["minimal_state_count"]


def get_least_limit_mib(dfamin, path, node_count):
    estimate = dfamin.run_json("estimate", path, "--nodes", node_count, "--memory-mib", 1)
    return estimate["memory_bytes_per_node"] // MEBIBYTE


@pytest.mark.compute_bound
def test_large_rule_set_fits_60_bytes_a_state(start_small_cluster, dfamin, tmp_path):
    path = tmp_path / "product.dfa.zst"
    state_count = 24_000_000
    expected = dfamin.run_json("generate", "product", "--states", state_count, "--reduction", 1.7,
                               "--symbols", 16, "-o", path)
    limit_mib = get_least_limit_mib(dfamin, path, 2)
    assert 2 * limit_mib * MEBIBYTE <= 60 * state_count
    cluster = start_small_cluster(2, limit_mib, thread_count=2)
    status = cluster.run_json("submit", "product", path, "--wait")
    assert status["minimal_state_count"] == expected["minimal_state_count"]
    assert list_fault_causes(status) == []


@pytest.mark.compute_bound
def test_large_deep_input_fits_the_least_limit(start_small_cluster, dfamin, tmp_path):
    path = tmp_path / "mixed.dfa.zst"
    expected = dfamin.run_json("generate", "mixed", "--states", 20_000_000, "--symbols", 4, "--depth", 200,
                               "-o", path)
    cluster = start_small_cluster(1, get_least_limit_mib(dfamin, path, 1), thread_count=2)
    status = cluster.run_json("submit", "deep", path, "--jumps", "off", "--wait")
    assert status["minimal_state_count"] == expected["minimal_state_count"]
    assert status["recoveries"] == []


def test_jump_with_exact_depths_fits_the_least_limit(start_small_cluster, dfamin, tmp_path):
    path = tmp_path / "deep.dfa"
    depth = 50_000
    expected = dfamin.run_json("generate", "literal", "--states", 6_000_000, "--depth", depth,
                               "--symbols", 8, "-o", path)
    cluster = start_small_cluster(2, get_least_limit_mib(dfamin, path, 2), thread_count=2)
    status = cluster.run_json("submit", "deep", path, "--wait")
    assert status["minimal_state_count"] == expected["minimal_state_count"]
    assert status["round"] < depth / 10


def test_uploads_do_not_fail_a_job_that_barely_fits(start_small_cluster, dfamin, tmp_path):
    path, other_path = tmp_path / "input.dfa", tmp_path / "other.dfa"
    expected = dfamin.run_json("generate", "ids", "--states", 10**6, "-o", path)
    dfamin.run("generate", "random", "--states", 100_000, "-o", other_path)
    cluster = start_small_cluster(2, get_least_limit_mib(dfamin, path, 2))
    cluster.run("upload", "tight", path)
    with ThreadPoolExecutor() as executor:
        job = executor.submit(cluster.run_json, "submit", "tight", "--wait", *dfamin.make_digest_option(path))

        def repeat_upload(name):
            while not job.done():
                cluster.run("upload", name, other_path, "--threads", 1)
                cluster.run("delete", name)

        list(executor.map(repeat_upload, ["first", "second", "third"]))
    assert job.result()["minimal_state_count"] == expected["minimal_state_count"]


def test_node_runs_further_jobs_after_its_address_space_ran_out(start_small_cluster, small_input, tmp_path):
    cluster = start_small_cluster(1, 4096)
    cluster.run("generate", "random", "--states", 1_000_000, "-o", tmp_path / "large.dfa")
    cluster.run("upload", "large", tmp_path / "large.dfa")
    process_id = cluster.get_process_id(0)
    limit_bytes = read_process_bytes(process_id, "VmSize") + 150 * MEBIBYTE
    resource.prlimit(process_id, resource.RLIMIT_AS, (limit_bytes, limit_bytes))
    cluster.run("submit", "large", *cluster.make_digest_option(tmp_path / "large.dfa"))
    assert "the kernel refused" in wait_until(lambda: cluster.run_json("status", "large")["reason"])
    cluster.run("submit", "small", small_input, "--wait")


def test_verify_does_not_call_a_result_wrong_when_it_runs_out_of_memory(dfamin, tmp_path):
    path = tmp_path / "input.dfa"
    dfamin.run("generate", "random", "--states", 1_000_000, "-o", path)
    limits = (250 * MEBIBYTE, 250 * MEBIBYTE)
    with dfamin.start_process("verify", "--input", path, "--output", path, "--threads", 1,
                              preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, limits)) as process:
        assert process.wait() == 3


@pytest.fixture
def large_index_input(dfamin, tmp_path):
    """Returns an input of many rounds whose edge index exceeds SPILLING_LIMIT_MIB, and its digests."""
    path = tmp_path / "layered.dfa"
    dfamin.run("generate", "layered", "--states", 100_000, "--symbols", 256, "--depth", 200,
               "--numbering", "breadth-first", "-o", path)
    return path, get_digests(dfamin.run_json("minimize", path, "-o", tmp_path / "minimal.dfa"))


def get_digests(status):
    return status["digest"], status["numbering_digest"]


def test_damage_to_an_index_on_disk_costs_only_time(start_small_cluster, large_index_input):
    path, expected_digests = large_index_input
    cluster = start_small_cluster(1, SPILLING_LIMIT_MIB)
    scratch_directory = cluster.directory / "node-0/data/scratch"
    with JobPause("job", phase="rounds", min_round=20) as pause:
        cluster.run("submit", "job", path)
        pause.wait_until_reached(cluster)
        for file in scratch_directory.glob("index.*"):
            os.truncate(file, 0)
    assert re.search(r"scratch/index\S* is damaged", str(cluster.run_json("wait", "job")["recoveries"]))
    assert get_digests(cluster.run_json("wait", "job")) == expected_digests
    assert read_process_bytes(cluster.get_process_id(0), "VmHWM") <= SPILLING_LIMIT_MIB * MEBIBYTE
    wait_until(lambda: not any(scratch_directory.iterdir()))


def test_job_that_needs_an_unusable_scratch_disk_waits_for_it(start_small_cluster, large_index_input):
    path, expected_digests = large_index_input
    cluster = start_small_cluster(1, SPILLING_LIMIT_MIB)
    scratch_directory = cluster.directory / "node-0/data/scratch"
    scratch_directory.write_text("not a directory")
    cluster.run("submit", "job", path)
    assert "scratch" in wait_until(lambda: cluster.run_json("status", "job")["reason"])
    scratch_directory.unlink()
    assert get_digests(cluster.run_json("wait", "job")) == expected_digests
