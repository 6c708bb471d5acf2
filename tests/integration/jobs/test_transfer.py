"""Uploads and downloads, through the commands."""

import itertools
import json
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.local_cluster import wait_until
from support.part_files import encode_part, encode_table, write_parts

SUFFIXES = ["dfa", "edges", "dfa.zst", "edges.zst"]
OTHER_DIGEST_OPTION = ["--expect-input-digest", "0" * 16]


# The parts, and what the message must contain besides the name of the last part.
BAD_INPUTS = {
    "truncated": ([encode_table([1, 0])[:-2]], "state 1"),
    "target out of range": ([encode_table([1, 2])], "state 1"),
    "bad target in the last part": ([encode_table([1]), encode_table([2], first_state=1)], "state 1"),
    "missing transition": ([encode_part(b"DFAEDGES", [0, 0] + [0, 0, 1] * 2)], "state 1"),
    "conflicting transition": ([encode_part(b"DFAEDGES", [0, 0, 0, 0, 1, 1, 0, 0, 1, 0, 1])], "state 1"),
    "gap": ([encode_table([0], state_count=3), encode_table([0], state_count=3, first_state=2)], "state"),
    "overlap": ([encode_table([1, 0]), encode_table([0], first_state=1)], "state"),
    "headers disagree": ([encode_table([1]), encode_table([0], first_state=1, start_state=1)], "start_state"),
    "absurd state count": ([encode_table([1, 0], state_count=1 << 60)], "state_count"),
    "absurd row count": ([encode_table([1, 0], state_count=4 * 10**9, row_count=4 * 10**9)], "state 2"),
}


@pytest.mark.parametrize("case", BAD_INPUTS)
def test_bad_input_is_rejected_and_leaves_the_name_usable(cluster, job_name, tmp_path, case):
    contents, expected_text = BAD_INPUTS[case]
    paths = write_parts(tmp_path, contents)

    message = cluster.run("submit", job_name, *paths, exit_code=2).stderr.splitlines()[-1]

    assert str(paths[-1]) in message and expected_text in message
    assert cluster.run_json("status", job_name)["finished_state_count"] == 0
    valid_paths = write_parts(tmp_path, [encode_table([0, 1, 2, 3], state_count=4)])
    assert cluster.run_json("submit", job_name, *valid_paths, "--wait")["minimal_state_count"] == 1


@pytest.mark.parametrize("case", ["gap", "overlap", "headers disagree"])
def test_part_that_does_not_match_an_earlier_upload_is_rejected(cluster, job_name, tmp_path, case):
    first, second = write_parts(tmp_path, BAD_INPUTS[case][0])
    cluster.run("upload", job_name, first)
    assert str(second) in cluster.run("submit", job_name, second, *OTHER_DIGEST_OPTION, exit_code=2).stderr
    assert cluster.run_json("status", job_name)["state"] == "uploading"


def test_upload_is_rejected_for_every_overlap_with_stored_parts(cluster, job_name, tmp_path):
    state_count = 9

    def upload_states(states, exit_code=0):
        content = encode_table([0] * len(states), state_count=state_count, first_state=states.start)
        cluster.run("upload", job_name, *write_parts(tmp_path, [content]), exit_code=exit_code)

    stored_ranges = [range(1, 2), range(3, 6), range(7, 8)]
    for states in stored_ranges:
        upload_states(states)
    for states in itertools.starmap(range, itertools.combinations(range(state_count + 1), 2)):
        if states not in stored_ranges and any(set(states) & set(stored) for stored in stored_ranges):
            upload_states(states, exit_code=2)
    for state in (6, 0, 8, 2):
        upload_states(range(state, state + 1))
    whole_input = write_parts(tmp_path, [encode_table([0] * state_count, state_count=state_count)])
    status = cluster.run_json("submit", job_name, *cluster.make_digest_option(*whole_input), "--wait")
    assert status["minimal_state_count"] == 1


@pytest.mark.parametrize("command", ["upload", "submit"])
def test_name_takes_different_input_only_after_delete(cluster, job_name, tmp_path, command):
    first, second = write_parts(tmp_path, [encode_table([1, 0]), encode_table([1, 1])])
    cluster.run(command, job_name, first)
    assert job_name in cluster.run(command, job_name, second, exit_code=2).stderr
    cluster.run("delete", job_name)
    cluster.run(command, job_name, second)


@pytest.mark.parametrize("other_part", [encode_table([0] * 3, state_count=3), encode_table([0])],
                         ids=["other header", "overlap"])
def test_only_one_of_two_concurrent_conflicting_uploads_succeeds(cluster, job_name, tmp_path, other_part):
    paths = write_parts(tmp_path, [encode_table([1, 0]), other_part])

    def upload_part(path):
        return cluster.run("upload", job_name, path, exit_code=None).returncode

    with ThreadPoolExecutor(len(paths)) as pool:
        for _ in range(40):
            assert sorted(pool.map(upload_part, paths)) == [0, 2]
            cluster.run("delete", job_name)


def test_concurrent_uploads_of_mixed_formats(cluster, job_name, tmp_path):
    part_count = 12

    def generate_part(index):
        path = tmp_path / f"part-{index}.{SUFFIXES[index % len(SUFFIXES)]}"
        cluster.run("generate", "sink", "--states", 10_007, "--part", f"{index}/{part_count}", "-o", path)
        return path

    with ThreadPoolExecutor(2 * part_count) as pool:
        paths = list(pool.map(generate_part, range(part_count)))
        list(pool.map(lambda path: cluster.run("upload", job_name, path), 2 * paths))

    expected = cluster.run_json("minimize", *paths, "-o", tmp_path / "expected")
    status = cluster.run_json("submit", job_name, "--wait", *cluster.make_digest_option(*paths))
    assert status["digest"] == expected["digest"]


def test_upload_resumes_after_an_interruption(cluster, job_name, tmp_path):
    path = tmp_path / "input.dfa"
    generated = cluster.run_json("generate", "random", "--states", 200_000, "-o", path)
    symbol_count, state_count, start_state = struct.unpack_from("<12xIQQ", path.read_bytes())
    # A compressed stream that ends early interrupts the upload after most of its segments.
    truncated_path = tmp_path / "truncated.dfa.zst"
    cluster.run("convert", path, "-o", truncated_path)
    truncated_path.write_bytes(truncated_path.read_bytes()[:-100_000])
    shape = {"state_count": state_count, "symbol_count": symbol_count, "start_state": start_state}
    part = json.dumps({"shape": shape, "first_state": 0, "row_count": state_count})

    def interrupt_upload():
        cluster.run("upload", job_name, truncated_path, "--threads", 1, exit_code=2)
        response = cluster.send_request("POST", f"/v1/jobs/{job_name}/uploads?checked=1", part)
        return json.loads(response.body)["receipts"]

    wait_until(interrupt_upload)
    summary = cluster.run_json("upload", job_name, path)

    assert summary["skipped_bytes"] > 0 and summary["sent_bytes"] > 0
    status = cluster.run_json("submit", job_name, "--wait", *cluster.make_digest_option(path))
    assert status["minimal_state_count"] == generated["minimal_state_count"]


def test_sealed_job_recognizes_its_input_in_any_division_and_format(cluster, job_name, tmp_path):
    def generate_parts(part_count, seed=1):
        paths = [tmp_path / f"part-{index}.{SUFFIXES[index]}" for index in range(part_count)]
        for index, path in enumerate(paths):
            cluster.run("generate", "random", "--states", 1001, "--seed", seed, "--part",
                        f"{index}/{part_count}", "-o", path)
        return paths

    status = cluster.run_json("submit", job_name, *generate_parts(3), "--wait")

    for part_count in (1, 4):
        assert cluster.run_json("submit", job_name, *generate_parts(part_count)) == status
    for part_count in (1, 4):
        cluster.run("submit", job_name, *generate_parts(part_count, seed=2), exit_code=2)


def test_other_start_state_is_different_input(cluster, job_name, tmp_path):
    first, second = write_parts(tmp_path, [encode_table([1, 0], start_state=state) for state in (0, 1)])
    cluster.run("submit", job_name, first)
    assert "start_state" in cluster.run("submit", job_name, second, exit_code=2).stderr


OTHER_INPUTS = {
    "rows": [encode_table([1]), encode_table([1], first_state=1)],
    "header": [encode_table([0], state_count=3)],
    "whole input with another header": [encode_table([0] * 3, state_count=3)],
}


@pytest.mark.parametrize("case", OTHER_INPUTS)
@pytest.mark.parametrize("first_command", [["upload"], ["submit", "--wait"]], ids=["uploading", "complete"])
def test_job_that_refused_an_input_requires_its_digest(cluster, job_name, tmp_path, first_command, case):
    paths = write_parts(tmp_path, [encode_table([0]), encode_table([0], first_state=1)])
    own_digest = cluster.make_digest_option(*paths)
    cluster.run(*first_command, job_name, *paths)
    for path in write_parts(tmp_path, OTHER_INPUTS[case]):
        cluster.run("upload", job_name, path, exit_code=2)

    assert "different input" in cluster.run_json("status", job_name)["refused_input"]
    assert "refused_input: " in cluster.run("status", job_name).stdout
    output_path = tmp_path / "output.dfa"
    for command in (["submit"], ["wait"], ["download", "-o", output_path]):
        expected_text = "parts of another input" if command == ["submit"] else "refused a different input"
        assert expected_text in cluster.run(*command, job_name, exit_code=2).stderr
        cluster.run(*command, job_name, *OTHER_DIGEST_OPTION, exit_code=2)
        assert not output_path.exists()
        cluster.run(*command, job_name, *own_digest)

    cluster.run("delete", job_name)
    cluster.run("submit", job_name, *write_parts(tmp_path, [encode_table([1, 1])]))


def test_invalid_input_and_wrong_digest_leave_a_job_unambiguous(cluster, job_name, tmp_path):
    valid, invalid = write_parts(tmp_path, [encode_table([1, 0]), encode_table([1, 2])])
    cluster.run("submit", job_name, valid, "--wait")
    cluster.run("upload", job_name, invalid, exit_code=2)
    for command in (["submit", valid], ["wait"], ["download", "-o", tmp_path / "output.dfa"]):
        cluster.run(command[0], job_name, *command[1:], *OTHER_DIGEST_OPTION, exit_code=2)
        cluster.run(command[0], job_name, *command[1:])


def test_refused_submit_is_the_reason_until_the_next_upload(cluster, job_name, tmp_path):
    first, second = write_parts(tmp_path, [encode_table([0]), encode_table([0], first_state=1)])
    cluster.run("upload", job_name, first)
    cluster.run("submit", job_name, *cluster.make_digest_option(first, second), exit_code=2)
    assert "states 1 to 1 are missing" in cluster.run_json("status", job_name)["reason"]
    cluster.run("upload", job_name, second)
    assert cluster.run_json("status", job_name)["reason"] is None


def test_stale_part_is_refused_by_the_expected_digest(cluster, job_name, tmp_path):
    first, second, stale = write_parts(
        tmp_path, [encode_table([0]), encode_table([0], first_state=1), encode_table([1], first_state=1)])
    digest = cluster.run_json("info", first, second)["digest"]
    expectation = ["--expect-input-digest", digest]

    assert digest in cluster.run("submit", job_name, first, stale, *expectation, exit_code=2).stderr
    status = cluster.run_json("submit", job_name, first, second, *expectation, "--wait")
    assert (status["input_digest"], status["reachable_state_count"]) == (digest, 1)
    cluster.run("submit", job_name, *expectation)
    for other_digest in ("0" * 16, digest[1:], "", "x" * 16):
        cluster.run("submit", job_name, "--expect-input-digest", other_digest, exit_code=2)

    cluster.run("delete", job_name)
    for path in (first, stale):
        cluster.run("upload", job_name, path)
    assert digest in cluster.run("submit", job_name, *expectation, exit_code=2).stderr
    assert cluster.run_json("status", job_name)["state"] == "uploading"


def test_many_small_parts_upload_repeatedly(cluster, job_name, tmp_path):
    part_count = 1200
    paths = write_parts(tmp_path, [encode_table([state // 2], state_count=part_count, first_state=state)
                                   for state in range(part_count)])
    # These have no neighbor, and need several etcd transactions. Later uploads form groups that overlap.
    cluster.run("upload", job_name, *paths[1000::2])
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda first: cluster.run("upload", job_name, *paths[first:first + 400]),
                      range(100, 500, 100)))
    listed = json.loads(cluster.send_request("GET", f"/v1/jobs/{job_name}/parts").body)
    assert [part["first_state"] for part in listed] == [*range(100, 800), *range(1000, part_count, 2)]
    assert cluster.run_json("upload", job_name, *paths[150:750])["sent_bytes"] == 0
    for _ in range(2):
        status = cluster.run_json("submit", job_name, tmp_path, "--wait")
    assert status["input_digest"] == cluster.run_json("info", tmp_path)["digest"]
    paths[700].write_bytes(encode_table([0], state_count=part_count, first_state=700))
    assert "states 700 to 700" in cluster.run("upload", job_name, *paths[690:710], exit_code=2).stderr


def test_downloaded_parts_form_the_result(cluster, complete_job, tmp_path):
    name = complete_job["name"]
    cluster.run("download", name, "-o", tmp_path / "whole.dfa", "--state-map", tmp_path / "whole.map")
    paths = [tmp_path / f"part.{suffix}" for suffix in SUFFIXES]
    state_map = b""
    for index, path in enumerate(paths):
        cluster.run("download", name, "-o", path, "--part", f"{index}/{len(paths)}",
                    "--state-map", tmp_path / "part.map")
        state_map += (tmp_path / "part.map").read_bytes()

    assert cluster.run_json("info", *paths)["digest"] == complete_job["digest"]
    assert [path.read_bytes()[:4] for path in paths] == [b"DFAT", b"DFAE"] + 2 * [b"\x28\xb5\x2f\xfd"]
    assert state_map == (tmp_path / "whole.map").read_bytes()


@pytest.mark.parametrize("option", [["--part", "2/2"], ["--state-map", "out"], ["--state-map", "absent/map"],
                                    ["--report", "report.dfa"], ["--report", "absent/report.json"]])
def test_download_with_a_bad_option_writes_nothing(cluster, complete_job, tmp_path, monkeypatch, option):
    monkeypatch.chdir(tmp_path)
    cluster.run("download", complete_job["name"], "-o", "out", *option, exit_code=2)
    assert not list(tmp_path.iterdir())
