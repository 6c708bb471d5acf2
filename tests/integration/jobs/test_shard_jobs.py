"""Shard files, label tables and byte classes as the input of a cluster."""

import json
import random
import signal
import struct
import subprocess
from contextlib import ExitStack
from dataclasses import replace

import pytest
from support import local_cluster
from support.job_steps import list_fault_causes
from support.local_cluster import wait_until
from support.mutant_binary import MUTANT_VARIABLE, Mutant, build_mutant_binary
from support.pause_points import JobPause
from support.reference_shards import (MAX_ID, SHARD_HEADER, Records, encode_shard, minimize_rows,
                                      sum_digest_shares, write_shards)
from support.sample_shards import COMPLETE, WIDE_ID, WIDE_NAME, make_random_records
from support.small_automata import read_table

BYTE_CLASSES = "byte,symbol\n0,0\n97,1\n255,0\n"


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "classes.csv").write_text(BYTE_CLASSES)


def write_random_shards(directory, seed, id_count, flags, shard_count=3):
    generator = random.Random(seed)
    records = make_random_records(generator, id_count, 3, flags)
    return records, write_shards(directory, records, shard_count, generator)


def check_download(cluster, job_name, tmp_path, records):
    rows, start_state, blocks = minimize_rows(*records.build_automaton())
    cluster.run("download", job_name, "-o", "output.dfa", "--state-map", "all.map",
                "--label-table", "out.csv")
    assert read_table(tmp_path / "output.dfa") == (rows, start_state)
    assert list(struct.iter_unpack("<QQ", (tmp_path / "all.map").read_bytes())) == [
        (state_id, blocks.get(state, MAX_ID)) for state, state_id in enumerate(records.list_ids())]
    assert (tmp_path / "out.csv").read_text() == records.format_label_table()


@pytest.mark.parametrize("seed, id_count, flags, id_bits",
                         [(0, 3000, 0, 32), (1, 3000, 1, 64), (2, 9, 1, 32)])
def test_job_agrees_with_the_reference(cluster, job_name, tmp_path, seed, id_count, flags, id_bits):
    records, paths = write_random_shards(tmp_path / "input", seed, id_count, flags)
    status = cluster.run_json("submit", job_name, "input", "--workers", 3, "--id-bits", id_bits, "--wait")
    check_download(cluster, job_name, tmp_path, records)
    report = cluster.run_json("minimize", "input", "-o", "local.dfa")
    for field in ("state_count", "id_count", "label_count", "shard_count", "input_digest", "digest",
                  "numbering_digest"):
        assert status[field] == report[field], field
    assert (status["attempt"], list_fault_causes(status), status["id_bits"]) == (1, [], id_bits)
    assert status["phase_seconds"]["grouping"] > 0
    for index in range(3):
        cluster.run("download", job_name, "-o", "part.dfa", "--part", f"{index}/3",
                    "--state-map", f"{index}.map", "--expect-input-digest", sum_digest_shares(paths))
    assert b"".join((tmp_path / f"{index}.map").read_bytes() for index in range(3)) == (
        tmp_path / "all.map").read_bytes()


@pytest.mark.parametrize("records", [Records(1, 0, 1),
                                     Records(4096, MAX_ID, 1, [(MAX_ID, 0)], [(MAX_ID, 4095, 0)]),
                                     replace(COMPLETE, flags=1)],
                         ids=["no-record", "largest-alphabet", "no-dead-state"])
def test_degenerate_job_agrees_with_the_reference(cluster, job_name, tmp_path, records):
    write_shards(tmp_path / "input", records, 3, random.Random(0))
    cluster.run("submit", job_name, "input", "--workers", 3, "--wait")
    check_download(cluster, job_name, tmp_path, records)


def test_machines_upload_at_once_to_a_created_job(cluster, job_name, tmp_path):
    records, paths = write_random_shards(tmp_path / "input", 3, 500, 1, shard_count=5)
    job_option = ["--job-id", cluster.run_json("create", job_name)["job_id"]]
    assert "--job-id" in cluster.run("upload", job_name, paths[0], exit_code=2).stderr
    with ExitStack() as stack:
        processes = [stack.enter_context(cluster.start_process("upload", job_name, path, *job_option,
                                                               "--json", stdout=subprocess.PIPE))
                     for path in paths[:3] + paths[4:] + paths[:1]]
        shares = [json.loads(process.communicate()[0])["digest_share"] for process in processes]
    assert shares[:3] == [sum_digest_shares([path]) for path in paths[:3]]
    status = cluster.run_json("status", job_name)
    assert (status["shard_count"], status["finished_shard_count"]) == (5, 4)
    assert "shard_index 3 is missing" in cluster.run("submit", job_name, *job_option, exit_code=2).stderr
    assert "--job-id" in cluster.run("submit", job_name, paths[3], exit_code=2).stderr
    cluster.run("upload", job_name, paths[3], *job_option)
    cluster.run("submit", job_name, *job_option, "--expect-input-digest", "0" * 16, exit_code=2)
    cluster.run("submit", job_name, *job_option, "--byte-classes", "classes.csv", "--wait")
    check_download(cluster, job_name, tmp_path, records)
    cluster.run("download", job_name, "-o", "output.dfa", "--byte-classes", "exported.csv")
    assert (tmp_path / "exported.csv").read_text() == BYTE_CLASSES


@pytest.mark.parametrize("command", ["upload", "submit"])
def test_repeated_shard_must_have_the_same_bytes(cluster, job_name, tmp_path, small_input, command):
    (path := tmp_path / "a.shard").write_bytes(encode_shard(COMPLETE))
    cluster.run(command, job_name, path)
    assert cluster.run_json("upload", job_name, path)["sent_bytes"] == 0
    for changes, message in [({"transitions": COMPLETE.transitions[::-1]}, "shard_index 0 has other bytes"),
                             ({"start_id": 99}, "start_id is 99"), ({"flags": 1}, "flags is 1")]:
        path.write_bytes(encode_shard(replace(COMPLETE, **changes)))
        assert message in cluster.run("upload", job_name, path, exit_code=2).stderr
    assert "both shard files and parts" in cluster.run("upload", job_name, small_input, exit_code=2).stderr
    assert cluster.run_json("status", job_name)["refused_input"]


@pytest.mark.parametrize("transition, message", [
    ((WIDE_ID, 1, 7), f"state {WIDE_NAME}: conflict on symbol 1"),
    ((MAX_ID, 0, 7), f"state {MAX_ID} (0x{MAX_ID:x}): transition on symbol 1 is missing")])
def test_invalid_records_fail_the_job_by_their_ids(cluster, job_name, tmp_path, transition, message):
    records = replace(COMPLETE, transitions=[*COMPLETE.transitions, transition])
    write_shards(tmp_path / "input", records, 2, random.Random(0))
    assert message in cluster.run("submit", job_name, "input", "--workers", 2, "--wait", exit_code=2).stderr
    status = cluster.run_json("status", job_name)
    assert (status["state"], status["has_invalid_input"], status["attempt"]) == ("failed", True, 2)


def test_upload_resumes_after_a_truncated_stream(cluster, job_name, tmp_path):
    generated = cluster.run_json("generate", "random", "--states", 200_000, "-o", "a.shard.zst")
    content = (tmp_path / "a.shard.zst").read_bytes()
    (tmp_path / "truncated.shard.zst").write_bytes(content[:-100_000])
    header = subprocess.run("zstd -dc a.shard.zst | head -c 64", shell=True, capture_output=True).stdout
    _, _, symbol_count, _, _, start_id, *_ = SHARD_HEADER.unpack(header)
    part = json.dumps({"shape": {"state_count": 1, "symbol_count": symbol_count, "start_state": 0},
                       "first_state": 0, "row_count": 1,
                       "shard_shape": {"symbol_count": symbol_count, "shard_count": 1, "start_id": start_id,
                                       "allows_missing_transitions": False}})

    def interrupt_upload():
        error = cluster.run("upload", job_name, "truncated.shard.zst", "--threads", 1, exit_code=2).stderr
        assert "shard_index 0 is truncated" in error
        response = cluster.send_request("POST", f"/v1/jobs/{job_name}/uploads?checked=1", part)
        return json.loads(response.body)["receipts"]

    wait_until(interrupt_upload)
    summary = cluster.run_json("upload", job_name, "a.shard.zst", "--threads", 3)
    assert summary["skipped_bytes"] > 0 and summary["sent_bytes"] > 0
    status = cluster.run_json("submit", job_name, "--wait",
                              "--expect-input-digest", generated["digest_share"])
    assert status["minimal_state_count"] == generated["minimal_state_count"]


def test_job_survives_a_killed_worker_in_each_step(start_cluster, job_name, tmp_path):
    cluster = start_cluster(4)
    records, _ = write_random_shards(tmp_path / "input", 4, 5000, 1)
    steps = ["shuffling records", "building rows", "checking grouped rows"]
    with JobPause(job_name, step=steps[0]) as pause:
        cluster.run("submit", job_name, "input", "--workers", 3)
        for index, step in enumerate(steps):
            if index > 0:
                pause.move_to(step=step)
            status = pause.wait_until_reached(cluster)
            assert status["phase"] == ("load" if step.startswith("checking") else "grouping")
            cluster.signal_node(status["workers"][0], signal.SIGKILL)
            wait_until(lambda: list_fault_causes(cluster.run_json("status", job_name), status))
            cluster.start_nodes()
    assert cluster.run_json("wait", job_name)["attempt"] == 1
    check_download(cluster, job_name, tmp_path, records)
    # The last fault came after the commit of the rows.
    logs = "".join(path.read_text() for path in cluster.directory.glob("*/node.log"))
    assert logs.count("event=shards_grouped") == 1


@pytest.mark.compute_bound
def test_wrong_grouping_is_rejected_and_repeated(start_cluster, job_name, tmp_path, monkeypatch):
    once = "static std::atomic<bool> has_run; if (!has_run.exchange(true)) "
    mutants = [
        Mutant("swapped_targets", "grouping/cluster_grouping.cpp", "if (rows.row_count > 0) writer.add",
               once + "std::swap(states[1], states[2]);", "stand for other records"),
        Mutant("erased_cell", "grouping/row_table.cpp", "if (!has_missing_transition() ||",
               once + "cells_[0] = kMissing, --distinct_count_;", "transition on symbol 0 is missing")]
    monkeypatch.setattr(local_cluster, "BINARY", build_mutant_binary(mutants, tmp_path))
    records, _ = write_random_shards(tmp_path / "input", 6, 1000, 0)
    for mutant in mutants:
        monkeypatch.setenv(MUTANT_VARIABLE, mutant.name)
        cluster = start_cluster(1)
        assert cluster.run_json("submit", job_name, "input", "--wait")["attempt"] == 2
        assert mutant.expected_error in (cluster.directory / "node-0/node.log").read_text()
        check_download(cluster, job_name, tmp_path, records)


def test_estimate_scales_a_sample_of_the_files(dfamin, tmp_path):
    for index in range(4):
        dfamin.run("generate", "ids", "--states", 40_000, "--part", f"{index}/4", "--shard-layout", "source",
                   "-o", f"{index}.shard")
    sample, whole = (dfamin.run_json("estimate", *paths, "--nodes", 3, "--memory-mib", 1024)
                     for paths in (["1.shard"], tmp_path.glob("*.shard")))
    for report in (sample, whole):
        assert 35_000 < report["state_count"] < 45_000 and report["min_node_count"] == 1
    assert whole["input_bytes"] / 2 < sample["input_bytes"] < whole["input_bytes"] * 2


def test_tables_of_parts_are_stored_and_identify_the_input(cluster, job_name, tmp_path):
    records, _ = write_random_shards(tmp_path / "input", 5, 200, 0)
    assert "shard files have" in cluster.run("upload", job_name, "input", "--label-table", "classes.csv",
                                             exit_code=2).stderr
    cluster.run("convert", "input", "-o", "input.dfa", "--output-label-table", "labels.csv")
    (tmp_path / "other.csv").write_text(records.format_label_table() + "1,77\n")
    (tmp_path / "short.csv").write_text("1,77\n")
    assert "short.csv" in cluster.run("upload", job_name, "input.dfa", "--label-table", "short.csv",
                                      exit_code=2).stderr
    labels, classes = ["--label-table", "labels.csv"], ["--byte-classes", "classes.csv"]
    cluster.run("upload", job_name, "input.dfa", *labels, *classes)
    submit = ["submit", job_name, *cluster.make_digest_option("input.dfa")]
    for options in ([], labels, classes, ["--label-table", "other.csv", *classes]):
        assert "tables" in cluster.run(*submit, *options, exit_code=2).stderr
    cluster.run(*submit, *labels, *classes, "--wait")
    cluster.run("download", job_name, "-o", "output.dfa", "--label-table", "a.csv", "--byte-classes", "b.csv")
    assert (tmp_path / "a.csv").read_text() == records.format_label_table()
    assert (tmp_path / "b.csv").read_text() == BYTE_CLASSES
    assert "tables" in cluster.run("upload", job_name, "input.dfa", "--label-table", "other.csv", *classes,
                                   exit_code=2).stderr


@pytest.mark.parametrize("option", ["--label-table", "--byte-classes"])
def test_download_refuses_a_table_that_the_job_lacks(cluster, complete_job, tmp_path, option):
    assert option in cluster.run("download", complete_job["name"], "-o", "a.dfa", option, "a.csv",
                                 exit_code=2).stderr
    assert not list(tmp_path.glob("a.*"))
