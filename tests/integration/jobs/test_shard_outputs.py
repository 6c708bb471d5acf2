"""A job completes only with all of its outputs, and a download checks each of them."""

import json
import struct

import pytest
import xxhash
from support import local_cluster
from support.earlier_releases import MISSING_BINARY_MESSAGE, find_release_binary
from support.fragments import RESULT_RETENTION, SCRATCH_RETENTION, list_fragments
from support.job_steps import get_lowest_resumed_round
from support.pause_points import JobPause
from support.reference_shards import Records, encode_shard
from support.response_proxy import run_response_proxy

READ_BACK_STEP = "reading back the result"
ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"


@pytest.fixture(scope="module")
def shard(dfamin, tmp_path_factory):
    path = tmp_path_factory.mktemp("input") / "input.shard"
    dfamin.run("generate", "ids", "--states", 2000, "--symbols", 8, "-o", path)
    return path


def read_outputs(runner, directory, command, *arguments):
    paths = [directory / name for name in ("output.dfa", "output.map", "output.csv")]
    runner.run(command, *arguments, "-o", paths[0], "--state-map", paths[1],
               "--label-table" if command == "download" else "--output-label-table", paths[2])
    return [path.read_bytes() for path in paths]


@pytest.fixture(scope="module")
def expected_outputs(dfamin, shard):
    return read_outputs(dfamin, shard.parent, "minimize", shard)


@pytest.mark.parametrize("pause_condition, indexes, min_count", [
    ({"step": "checking records"}, range(5), 5),  # The rows, the two tables and the two manifests.
    ({"min_round": 1, "is_save": True}, range(3), 3),  # The two tables and their manifest.
    ({"step": READ_BACK_STEP}, range(5), 10),  # Also the rows, the state map, four indexes and a manifest.
    ({"step": READ_BACK_STEP}, range(5, 10), 10)], ids=["check", "rounds", "outputs", "indexes"])
def test_job_computes_any_lost_segment_again(start_cluster, shard, expected_outputs, tmp_path,
                                             pause_condition, indexes, min_count):
    cluster = start_cluster(1)
    is_before_commit = pause_condition.get("step") == "checking records"
    for index in indexes:
        name = f"job-{index}"
        with JobPause(name, **pause_condition) as pause:
            cluster.run("submit", name, shard)
            fragments = [fragment
                         for fragment in list_fragments(cluster, pause.wait_until_reached(cluster)["job_id"])
                         if fragment.epoch_number and (is_before_commit
                                                       or fragment.retention == RESULT_RETENTION)]
            assert len(fragments) >= min_count and (len(fragments) == 10 or min_count < 10)
            fragments[index].flip_first_bit()
        cluster.run("wait", name)
        assert read_outputs(cluster, tmp_path, "download", name) == expected_outputs, index


def test_job_computes_a_lost_segment_again_that_only_the_verifier_reads(start_cluster, tmp_path):
    """The first scratch dataset has the search depths, which the checkpoint of the output phase names."""
    cluster = start_cluster(1)
    path = tmp_path / "input.dfa"
    cluster.run("generate", "mixed", "--states", 100_000, "--symbols", 16, "--numbering", "hashed",
                "-o", path)
    with JobPause("job", phase="output", min_round=1, is_save=True) as pause:
        cluster.run("submit", "job", path)
        fragments = list_fragments(cluster, pause.wait_until_reached(cluster)["job_id"])
        next(fragment for fragment in fragments if fragment.retention == SCRATCH_RETENTION).flip_first_bit()
    status = cluster.run_json("wait", "job")
    assert status["attempt"] > 1
    assert status["digest"] == cluster.run_json("minimize", path, "-o", tmp_path / "expected.dfa")["digest"]


def test_job_does_not_complete_without_its_uploaded_tables(start_cluster, shard, tmp_path):
    cluster = start_cluster(1)
    (tmp_path / "classes.csv").write_text("byte,symbol\n97,1\n")
    with JobPause("job", phase="verification") as pause:
        cluster.run("submit", "job", shard, "--byte-classes", tmp_path / "classes.csv")
        for fragment in list_fragments(cluster, pause.wait_until_reached(cluster)["job_id"]):
            if not fragment.epoch_number and fragment.retention == RESULT_RETENTION:
                fragment.flip_first_bit()
    status = cluster.run_json("wait", "job", exit_code=1)
    assert status["data_status"] == "lost" and status["state"] != "complete"


def move_last_plane(body):
    """Moves the highest bit of the last plane mask up, and recomputes the checksum of the response."""
    content, offset = bytearray(body), body.index(ZSTD_MAGIC) - 5
    while body[offset + 5:offset + 9] == ZSTD_MAGIC:
        mask_offset, offset = offset, offset + 1
        for _ in range(body[mask_offset].bit_count()):
            offset += 4 + struct.unpack_from("<I", body, offset)[0]
    mask = content[mask_offset]
    content[mask_offset] = mask ^ 3 << mask.bit_length() - 1
    return struct.pack("<Q", xxhash.xxh3_64_intdigest(bytes(content[8:]))) + content[8:]


def test_download_checks_the_ids_and_the_label_table(cluster, job_name, tmp_path):
    records = Records(1, 3, 1, [(3, 700), (900, 5)], [(3, 0, 900)])
    (tmp_path / "a.shard").write_bytes(encode_shard(records))
    cluster.run("submit", job_name, tmp_path / "a.shard", "--wait")
    (directory := tmp_path / "output").mkdir()

    def download(edit_body, exit_code):
        with run_response_proxy(cluster, tmp_path / "proxy.toml", edit_body):
            return cluster.run("download", job_name, "--config", tmp_path / "proxy.toml", "-o",
                               directory / "a.dfa", "--state-map", directory / "a.map", "--label-table",
                               directory / "a.csv", "--report", directory / "a.json", exit_code=exit_code)

    for route, field in (("/state-ids?", "state_id_digest"), ("/label-table?", "label_table_digest")):
        assert field in download(lambda target, body: move_last_plane(body) if route in target else body,
                                 exit_code=1).stderr
    for count in (b'"id_count":2', b'"label_count":2'):
        for value in (b"0", b"1"):
            download(lambda _, body: body.replace(count, count[:-1] + value), exit_code=1)
    assert not list(directory.iterdir())
    download(lambda _, body: body, exit_code=0)
    report = json.loads((directory / "a.json").read_text())
    assert {"downloaded_state_ids", "downloaded_label_table"} < set(report["checks_passed"])


def test_client_without_a_piece_version_gets_no_result_of_shard_files(cluster, job_name, shard):
    job_id = cluster.run_json("submit", job_name, shard, "--wait")["job_id"]
    for route in ("rows", "state-map"):
        target = f"/v1/jobs/{job_name}/{route}?job_id={job_id}&first_state=0&end_state=1"
        response = cluster.send_request("GET", target)
        assert response.status == 400 and b"release 0.5.0" in response.body
        assert cluster.send_request("GET", target + "&piece_version=2").status == 200


@pytest.mark.skipif(not find_release_binary("0.5.0"), reason=MISSING_BINARY_MESSAGE)
def test_running_job_of_release_0_5_0_resumes_and_gets_digests(start_cluster, shard, expected_outputs,
                                                               tmp_path, monkeypatch):
    with JobPause("job", min_round=5, is_save=True) as pause, monkeypatch.context() as patch:
        patch.setattr(local_cluster, "BINARY", find_release_binary("0.5.0"))
        cluster = start_cluster(1)
        cluster.run("submit", "job", shard)
        paused = pause.wait_until_reached(cluster)
        cluster.stop_nodes()
    cluster.start_nodes()
    status = cluster.run_json("wait", "job")
    assert status["attempt"] == 1 and get_lowest_resumed_round(status, paused) >= paused["committed_round"]
    assert status["state_id_digest"]
    assert read_outputs(cluster, tmp_path, "download", "job") == expected_outputs
