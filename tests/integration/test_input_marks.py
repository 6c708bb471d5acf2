"""Refused inputs and unconfirmed uploads, which make a job's name ambiguous."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import TIMEOUT_SECONDS, wait_until
from small_automata import write_text
from test_transfer import encode_table, write_parts
from xxhash import xxh3_64_intdigest

SHAPE = {"state_count": 2, "symbol_count": 1, "start_state": 0}
WHOLE_PART = {"shape": SHAPE, "first_state": 0, "row_count": 2}
SCOPE_CHECK = {"parts": [], "revision": 2**63 - 1,
               "scope": {"upload_id": 7, "first_state": 0, "end_state": 2, "range_hash": 1, "path_hash": 1,
                         "has_symbol_names": False, "may_be_att_text": False}}


def post_json(cluster, job_name, target, body, status=200):
    response = cluster.send_request("POST", f"/v1/jobs/{job_name}/{target}", json.dumps(body))
    assert response.status == status, response.body
    return json.loads(response.body)


@pytest.fixture
def parts(tmp_path):
    """The two parts of an input, and an invalid version of the second."""
    return write_parts(tmp_path, [encode_table([0]), encode_table([0], first_state=1),
                                  encode_table([2], first_state=1)])


def test_upload_that_fails_before_its_comparison_blocks_the_result(cluster, job_name, parts, tmp_path):
    first, second, invalid = parts
    cluster.run("submit", job_name, first, second, "--wait")
    cluster.run("upload", job_name, first, invalid, exit_code=2)
    cluster.run("upload", job_name, first)  # It covers only some states of the failed upload.
    output = tmp_path / "output.dfa"
    commands = [["submit", job_name], ["wait", job_name], ["wait", job_name, "--timeout", 0],
                ["download", job_name, "-o", output]]

    with ThreadPoolExecutor(len(commands)) as pool:
        for process in pool.map(lambda command: cluster.run(*command, exit_code=2), commands):
            assert "unconfirmed upload of states 0 to 1" in process.stderr
    assert not output.exists()
    for command in commands:
        cluster.run(*command, *cluster.make_digest_option(first, second))
    cluster.run("upload", job_name, first, second)
    for command in commands:
        cluster.run(*command)


def test_other_files_in_the_same_directory_do_not_confirm_a_failed_upload(cluster, job_name, parts, tmp_path):
    stale, second, _ = parts
    cluster.run("upload", job_name, stale)
    staging = tmp_path / "staging"
    staging.mkdir()
    (staging / "0.dfa").write_bytes(encode_table([1]))
    (staging / "1.dfa").write_bytes(b"")
    cluster.run("upload", job_name, staging, exit_code=2)
    (staging / "0.dfa").unlink()
    second.rename(staging / "1.dfa")
    assert "unconfirmed upload" in cluster.run("submit", job_name, staging, exit_code=2).stderr
    wait_until(lambda: cluster.run_json("status", job_name)["state"] in ("uploading", "complete"))
    cluster.run("download", job_name, "-o", tmp_path / "output.dfa", exit_code=2)


def test_upload_of_a_corrected_directory_can_be_repeated(cluster, job_name, parts, tmp_path):
    first, second, _ = parts
    cluster.run("upload", job_name, first)
    staging = tmp_path / "staging"
    staging.mkdir()
    paths = [write_text(staging / name, "invalid") for name in ("1.dfa", ".2.dfa", "notes.txt")]
    cluster.run("upload", job_name, staging, exit_code=2)
    for path in paths:
        path.unlink()
    second.rename(staging / "1.dfa")
    assert cluster.run_json("submit", job_name, staging, "--wait")["state"] == "complete"


@pytest.mark.parametrize("command", ["upload", "submit"])
def test_failed_upload_of_an_empty_directory_blocks_the_result(cluster, job_name, parts, tmp_path, command):
    cluster.run(command, job_name, *parts[:2])
    (tmp_path / "empty").mkdir()
    cluster.run(command, job_name, tmp_path / "empty", exit_code=2)
    assert "unconfirmed upload" in cluster.run("submit", job_name, "--wait", exit_code=2).stderr


def test_upload_that_dies_before_it_knows_its_states_is_unconfirmed(cluster, job_name, parts):
    def get_unconfirmed_upload():
        return cluster.run_json("status", job_name)["unconfirmed_upload"]

    cluster.run("submit", job_name, *parts[:2])
    with cluster.start_process("upload", job_name, "-", stdin=subprocess.PIPE):
        wait_until(get_unconfirmed_upload)
    with parts[0].open() as file, cluster.start_process("upload", job_name, "-", stdin=file) as upload:
        assert upload.wait(TIMEOUT_SECONDS) == 0
    assert get_unconfirmed_upload()
    cluster.run("upload", job_name, *parts[:2])
    assert get_unconfirmed_upload() is None


def test_delayed_request_of_a_failed_upload_does_not_undo_its_repetition(cluster, job_name, parts):
    status = cluster.run_json("submit", job_name, *parts[:2])
    cluster.run("upload", job_name, *parts[:2])
    delayed_check = {**SCOPE_CHECK, "revision": status["revision"]}
    assert post_json(cluster, job_name, f"checks?job_id={status['job_id']}", delayed_check)["is_outdated"]
    cluster.run("wait", job_name)


def test_upload_of_another_part_does_not_outdate_an_announcement(cluster, job_name, parts):
    status = cluster.run_json("submit", job_name, *parts[:2])
    cluster.run("upload", job_name, parts[0])
    check = {**SCOPE_CHECK, "revision": status["revision"]}
    assert not post_json(cluster, job_name, f"checks?job_id={status['job_id']}", check)["is_outdated"]


def test_truncated_part_is_the_reason_of_an_uploading_job(cluster, job_name, parts):
    cluster.run("upload", job_name, parts[0])
    parts[1].write_bytes(parts[1].read_bytes()[:-1])
    cluster.run("upload", job_name, parts[1], exit_code=2)
    assert str(parts[1]) in cluster.run_json("status", job_name)["reason"]


def test_sealed_job_shows_a_wrong_digest_until_the_right_one_is_submitted(cluster, job_name, parts):
    cluster.run("submit", job_name, *parts[:2], "--wait")
    cluster.run("submit", job_name, "--expect-input-digest", "0" * 16, exit_code=2)
    assert f"expected {'0' * 16}" in cluster.run_json("wait", job_name)["reason"]
    assert "complete, digest refused" in cluster.send_request("GET", f"/?job={job_name}").body.decode()
    assert cluster.run_json("submit", job_name, *cluster.make_digest_option(*parts[:2]))["reason"] is None


@pytest.mark.parametrize("invalid_part", [encode_table([0])[:-1], encode_table([2])],
                         ids=["truncated", "target out of range"])
def test_invalid_part_does_not_hide_a_contradicting_one(cluster, job_name, tmp_path, invalid_part):
    valid_parts = [encode_table([0]), encode_table([0], first_state=1)]
    cluster.run("submit", job_name, *write_parts(tmp_path, valid_parts))
    write_parts(tmp_path, [invalid_part, encode_table([1], first_state=1)])
    cluster.run("upload", job_name, tmp_path, exit_code=2)
    assert cluster.run_json("status", job_name)["unconfirmed_upload"]
    cluster.run("upload", job_name, *write_parts(tmp_path, valid_parts))
    cluster.run("wait", job_name)


def test_upload_that_began_before_the_seal_is_unconfirmed(cluster, job_name, parts):
    cluster.run("upload", job_name, parts[0])
    assert post_json(cluster, job_name, "uploads", {**WHOLE_PART, "row_count": 1})["is_stored"]
    cluster.run("upload", job_name, parts[1])
    assert cluster.send_request("POST", f"/v1/jobs/{job_name}/submit").status == 409
    cluster.run("upload", job_name, parts[0])
    cluster.run("submit", job_name)


def test_command_that_is_killed_before_the_seal_is_unconfirmed(cluster, job_name, parts):
    cluster.run("upload", job_name, *parts[:2])
    with cluster.start_process("upload", job_name, "-", stdin=subprocess.PIPE):
        wait_until(lambda: cluster.run_json("status", job_name)["unconfirmed_upload"])
    assert "unconfirmed upload of states 0 to 1" in cluster.run("submit", job_name, exit_code=2).stderr
    cluster.run("submit", job_name, *parts[:2])


@pytest.mark.parametrize("content", [b"", encode_table([2], first_state=1)], ids=["header", "rows"])
def test_corrected_part_does_not_confirm_the_stored_part_of_its_command(cluster, job_name, parts, content):
    first, second, invalid = parts
    invalid.write_bytes(content)
    cluster.run("upload", job_name, first)
    cluster.run("upload", job_name, first, invalid, exit_code=2)
    cluster.run("upload", job_name, second)
    assert cluster.run_json("status", job_name)["unconfirmed_upload"]
    cluster.run("upload", job_name, first)
    cluster.run("submit", job_name)


@pytest.mark.parametrize("content", [b"", encode_table([3], first_state=2, state_count=3)],
                         ids=["header", "rows"])
def test_command_with_a_corrected_file_confirms_itself(cluster, job_name, tmp_path, content):
    contents = [encode_table([0], first_state=state, state_count=3) for state in range(3)]
    first, second, third = write_parts(tmp_path, [*contents[:2], content])
    cluster.run("upload", job_name, first)
    cluster.run("upload", job_name, second, third, exit_code=2)
    third.write_bytes(contents[2])
    cluster.run("upload", job_name, second, third)
    cluster.run("submit", job_name)


@pytest.mark.parametrize("indices, is_unconfirmed", [([0], True), ([1, 2], False)], ids=["stored", "new"])
def test_submit_with_a_gap_is_unconfirmed_if_it_has_stored_states(cluster, job_name, tmp_path, indices,
                                                                  is_unconfirmed):
    paths = write_parts(tmp_path, [encode_table([0], first_state=state, state_count=4) for state in range(4)])
    cluster.run("upload", job_name, paths[0])
    cluster.run("submit", job_name, *(paths[index] for index in indices), exit_code=2)
    cluster.run("upload", job_name, *paths[1:])
    assert bool(cluster.run_json("status", job_name)["unconfirmed_upload"]) == is_unconfirmed


def test_interleaved_parts_are_confirmed_only_by_their_own_repetition(cluster, job_name, tmp_path):
    contents = [encode_table([0], first_state=state, state_count=3) for state in range(3)]
    first, second, third, invalid = write_parts(
        tmp_path, [*contents, encode_table([3], first_state=2, state_count=3)])
    cluster.run("upload", job_name, first, third)
    cluster.run("upload", job_name, first, invalid, exit_code=2)
    cluster.run("upload", job_name, second)
    assert cluster.run_json("status", job_name)["unconfirmed_upload"]
    cluster.run("upload", job_name, first, third)
    cluster.run("submit", job_name)


def test_upload_that_never_knew_its_states_outlasts_a_new_part(cluster, job_name, parts):
    cluster.run("upload", job_name, parts[0])
    kill_piped_upload(cluster, job_name)
    with parts[1].open() as file, cluster.start_process("upload", job_name, "-", stdin=file) as upload:
        assert upload.wait(TIMEOUT_SECONDS) == 0
    assert cluster.send_request("POST", f"/v1/jobs/{job_name}/submit").status == 409
    cluster.run("submit", job_name, *cluster.make_digest_option(*parts[:2]))
    cluster.run("upload", job_name, parts[0])
    cluster.run("wait", job_name)


@pytest.mark.parametrize("content", [None, b"", encode_table([2], first_state=1)],
                         ids=["killed", "header", "rows"])
def test_new_part_from_another_source_supersedes_no_upload(cluster, job_name, parts, content, tmp_path,
                                                           monkeypatch):
    first, second, invalid = parts
    cluster.run("upload", job_name, first)
    if content is None:
        kill_piped_upload(cluster, job_name)
    else:
        invalid.write_bytes(content)
        cluster.run("upload", job_name, first, invalid, exit_code=2)
    monkeypatch.chdir(tmp_path)
    cluster.run("upload", job_name, second)
    assert cluster.run_json("status", job_name)["unconfirmed_upload"]
    cluster.run("submit", job_name, first, second)


def kill_piped_upload(cluster, job_name):
    with cluster.start_process("upload", job_name, "-", stdin=subprocess.PIPE):
        wait_until(lambda: cluster.run_json("status", job_name)["unconfirmed_upload"])


@pytest.mark.parametrize("first_command", ["upload", "submit"])
def test_digest_does_not_confirm_the_names_of_a_dead_upload(cluster, job_name, tmp_path, monkeypatch,
                                                            first_command):
    monkeypatch.chdir(tmp_path)
    path = write_text(tmp_path / "rule.att", "0\t1\ta\n1\t0\tb\n0\n")
    digest_option = cluster.make_digest_option(path)
    cluster.run(first_command, job_name, path)
    kill_piped_upload(cluster, job_name)
    commands = [[command, job_name, *digest_option] for command in ("submit", "wait", "download")]
    commands[2] += ["-o", "output.att"]
    with ThreadPoolExecutor(len(commands)) as pool:
        for process in pool.map(lambda command: cluster.run(*command, exit_code=2), commands):
            assert "no digest covers its symbol names" in process.stderr
    cluster.run("upload", job_name, path)
    for command in commands:
        cluster.run(*command)


def test_dead_upload_of_standard_input_may_have_had_names(cluster, job_name, parts):
    cluster.run("submit", job_name, *parts[:2], "--wait")
    kill_piped_upload(cluster, job_name)
    process = cluster.run("wait", job_name, "--timeout", 0, *cluster.make_digest_option(*parts[:2]),
                          exit_code=2)
    assert "no digest covers its symbol names" in process.stderr


def test_digest_confirms_the_input_unless_any_of_many_dead_uploads_had_names(cluster, job_name, parts):
    job_id = cluster.run_json("submit", job_name, *parts[:2], "--wait")["job_id"]
    digest_option = cluster.make_digest_option(*parts[:2])

    def announce_upload(upload_id, **fields):
        scope = {**SCOPE_CHECK["scope"], "upload_id": upload_id, **fields}
        post_json(cluster, job_name, f"checks?job_id={job_id}", {**SCOPE_CHECK, "scope": scope})

    for upload_id in range(1, 20):
        announce_upload(upload_id)
    cluster.run("wait", job_name, *digest_option)
    announce_upload(20, has_symbol_names=True)
    cluster.run("wait", job_name, "--timeout", 0, *digest_option, exit_code=2)
    target = f"/v1/jobs/{job_name}/submit?expect_input_digest={digest_option[1]}"
    assert cluster.send_request("POST", target).status == 409


def test_directory_of_links_announces_the_names_of_their_targets(cluster, job_name, parts, tmp_path):
    cluster.run("submit", job_name, *parts[:2], "--wait")
    parts[2].write_bytes(b"")
    write_text(parts[2].with_name(f"{parts[2].name}.syms"), "<eps>\t0\na\t1\n")
    (tmp_path / "links").mkdir()
    for path in (parts[0], parts[2]):
        (tmp_path / "links" / path.name).symlink_to(path)
    cluster.run("upload", job_name, tmp_path / "links", exit_code=2)
    assert cluster.run_json("status", job_name)["unconfirmed_upload"]["may_have_other_names"]


@pytest.mark.parametrize("is_linked", [False, True])
def test_digest_does_not_confirm_that_a_failed_upload_had_no_names(cluster, job_name, parts, is_linked):
    cluster.run("submit", job_name, *parts[:2], "--wait")
    write_text(parts[2].with_name(f"{parts[2].name}.syms"), "<eps>\t0\na\t1\n")
    link = parts[2].with_name("link.dfa")
    link.symlink_to(parts[2])
    cluster.run("upload", job_name, parts[0], link if is_linked else parts[2], exit_code=2)
    process = cluster.run("wait", job_name, "--timeout", 0, *cluster.make_digest_option(*parts[:2]),
                          exit_code=2)
    assert "no digest covers its symbol names" in process.stderr


def test_new_part_with_the_same_names_lets_a_digest_confirm(cluster, job_name, parts, tmp_path, monkeypatch):
    for index, path in enumerate(parts[:2]):
        write_text(path.with_name(f"{path.name}.syms"), "<eps>\t0\na\t1\n")
        (tmp_path / f"source-{index}").mkdir()
    monkeypatch.chdir(tmp_path / "source-0")
    cluster.run("upload", job_name, parts[0])
    kill_piped_upload(cluster, job_name)
    assert cluster.run_json("status", job_name)["unconfirmed_upload"]["may_have_other_names"]
    monkeypatch.chdir(tmp_path / "source-1")
    cluster.run("upload", job_name, parts[1])
    cluster.run("submit", job_name, "--wait", *cluster.make_digest_option(*parts[:2]))


def test_equal_path_in_another_directory_confirms_no_upload(cluster, job_name, parts, tmp_path, monkeypatch):
    cluster.run("submit", job_name, *parts[:2])
    for name, contents, exit_code in (("failed", [b"", b""], 2), ("unchanged", [parts[0].read_bytes()], 0)):
        (tmp_path / name).mkdir()
        write_parts(tmp_path / name, contents)
        monkeypatch.chdir(tmp_path / name)
        cluster.run("upload", job_name, ".", exit_code=exit_code)
        assert cluster.run_json("status", job_name)["unconfirmed_upload"]
    write_parts(tmp_path / "failed", [parts[1].read_bytes(), encode_table([])])
    monkeypatch.chdir(tmp_path / "failed")
    cluster.run("upload", job_name, ".")
    assert cluster.run_json("status", job_name)["unconfirmed_upload"] is None


def test_separate_uploads_of_all_parts_confirm_a_mistyped_one(cluster, job_name, parts, tmp_path):
    cluster.run("submit", job_name, *parts[:2])
    cluster.run("upload", job_name, parts[1])  # An earlier comparison does not count.
    cluster.run("upload", job_name, parts[0], tmp_path / "absent.dfa", exit_code=2)
    for path in parts[:2]:
        assert cluster.run_json("status", job_name)["unconfirmed_upload"]
        cluster.run("upload", job_name, path)
    assert cluster.run_json("status", job_name)["unconfirmed_upload"] is None


def test_upload_that_fails_at_once_on_its_own_machine_is_unconfirmed(cluster, job_name, parts, monkeypatch):
    cluster.run("submit", job_name, *parts[:2])
    monkeypatch.setitem(cluster.environment, "TMPDIR", str(parts[0]))
    with parts[0].open() as file, cluster.start_process("upload", job_name, "-", stdin=file) as upload:
        assert upload.wait(TIMEOUT_SECONDS) == 1
    assert cluster.run_json("status", job_name)["unconfirmed_upload"]


def test_first_request_of_an_upload_marks_only_its_own_job(cluster, job_name, parts):
    job_id = cluster.run_json("submit", job_name, *parts[:2])["job_id"]
    assert post_json(cluster, job_name, "uploads", WHOLE_PART)["is_stored"]
    post_json(cluster, job_name, f"checks?job_id={job_id}", SCOPE_CHECK)
    assert cluster.send_request("POST", f"/v1/jobs/{job_name}/submit").status == 409

    cluster.run("delete", job_name)
    post_json(cluster, job_name, f"uploads?job_id={job_id}", WHOLE_PART, status=404)
    cluster.run("status", job_name, exit_code=2)
    cluster.run("submit", job_name, *parts[:2])
    other_part = {**WHOLE_PART, "shape": {**SHAPE, "start_state": 1}}
    for check in (SCOPE_CHECK, {**SCOPE_CHECK, "parts": [other_part]}):
        post_json(cluster, job_name, f"checks?job_id={job_id}", check, status=404)
    status = cluster.run_json("wait", job_name)
    assert (status["refused_input"], status["unconfirmed_upload"]) == (None, None)


def test_download_waits_for_an_upload_that_still_runs(cluster, job_name, parts, tmp_path):
    job_id = cluster.run_json("submit", job_name, *parts[:2], "--wait")["job_id"]
    post_json(cluster, job_name, f"checks?job_id={job_id}", SCOPE_CHECK)
    command = ("download", job_name, "-o", tmp_path / "output.dfa")
    with cluster.start_process(*command, stdout=subprocess.DEVNULL) as download:
        for _ in range(24):  # Longer than the silence that counts as the death of an upload.
            time.sleep(0.5)
            post_json(cluster, job_name, f"checks?job_id={job_id}", SCOPE_CHECK)
        assert download.poll() is None
        post_json(cluster, job_name, f"parts?job_id={job_id}&upload_id=7", [])
        assert download.wait(TIMEOUT_SECONDS) == 0

    post_json(cluster, job_name, f"checks?job_id={job_id}", SCOPE_CHECK)  # A delayed copy.
    assert cluster.run_json("status", job_name)["unconfirmed_upload"] is None


@pytest.mark.parametrize("difference", ["header", "rows"])
@pytest.mark.parametrize("command", [["upload"], ["submit", "--wait"]], ids=["uploading", "complete"])
def test_node_records_a_refusal_without_a_report(cluster, job_name, parts, command, difference):
    cluster.run(*command, job_name, *parts[:2])
    before = cluster.run_json("status", job_name)
    if difference == "header":
        post_json(cluster, job_name, "uploads", {**WHOLE_PART, "shape": {**SHAPE, "start_state": 1}}, 409)
    else:
        part = {"range": {**WHOLE_PART, "row_count": 1}, "checksum": 0, "hash": [1, 2], "receipts": [],
                "members": []}
        post_json(cluster, job_name, f"parts?job_id={before['job_id']}", [part], status=409)

    after = cluster.run_json("status", job_name)
    assert "different input" in after["refused_input"] and after["revision"] > before["revision"]
    cluster.run("submit", job_name, exit_code=2)


@pytest.mark.parametrize("row_count", [1, 2])
def test_digest_does_not_override_the_refusal_of_an_input_with_that_digest(cluster, job_name, parts,
                                                                           row_count):
    job_id = cluster.run_json("submit", job_name, *parts[:2])["job_id"]
    report = cluster.run_json("info", *parts[:row_count])
    header_term = xxh3_64_intdigest(parts[0].read_bytes()[12:32])
    digest = (int(report.get("digest_share") or report["digest"], 16) - header_term) % 2**64
    part = {"range": {**WHOLE_PART, "row_count": row_count}, "checksum": 0, "hash": [1, 2], "receipts": [],
            "members": []}
    for sent_digest in (digest, digest ^ 1):  # A later refusal does not lift the first.
        post_json(cluster, job_name, f"parts?job_id={job_id}&digest={sent_digest:016x}", [part], status=409)
    for command in ("submit", "wait"):
        cluster.run(command, job_name, *cluster.make_digest_option(*parts[:2]), exit_code=2)


@pytest.mark.parametrize("command", ["upload", "submit"], ids=["uploading", "sealed"])
@pytest.mark.parametrize("difference, name, is_confirmed", [
    ("header", "b", True), ("rows", "b", True), ("division", "a", True), ("division", "b", False)])
def test_digest_overrides_a_refused_upload_with_names(cluster, job_name, tmp_path, monkeypatch, command,
                                                      difference, name, is_confirmed):
    monkeypatch.chdir(tmp_path)
    contents = {"header": encode_table([0], state_count=3), "rows": encode_table([1, 1]),
                "division": encode_table([0])}
    own, other = write_parts(tmp_path, [encode_table([0, 0]), contents[difference]])
    for path, symbol in [(own, "a"), (other, name)]:
        write_text(path.with_name(f"{path.name}.syms"), f"{symbol} 1\n")
    cluster.run(command, job_name, own)
    assert "different input" in cluster.run("upload", job_name, other, exit_code=2).stderr
    target = f"/v1/jobs/{job_name}/submit?expect_input_digest={cluster.make_digest_option(own)[1]}"
    assert cluster.send_request("POST", target).status == (200 if is_confirmed else 409)
