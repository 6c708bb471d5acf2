"""Refused inputs, which make a job's name ambiguous, and the reasons that refused commands leave."""

import pytest
from support.api_requests import SHAPE, WHOLE_PART, post_json
from support.part_files import encode_table, write_parts
from support.small_automata import write_text
from xxhash import xxh3_64_intdigest


@pytest.fixture
def parts(tmp_path):
    """The two parts of an input, and an invalid version of the second."""
    return write_parts(tmp_path, [encode_table([0]), encode_table([0], first_state=1),
                                  encode_table([2], first_state=1)])


def test_truncated_part_is_the_reason_of_an_uploading_job(cluster, job_name, parts):
    cluster.run("upload", job_name, parts[0])
    parts[1].write_bytes(parts[1].read_bytes()[:-1])
    cluster.run("upload", job_name, parts[1], exit_code=2)
    assert str(parts[1]) in cluster.run_json("status", job_name)["reason"]


@pytest.mark.parametrize("is_sealed", [False, True], ids=["new", "sealed"])
@pytest.mark.parametrize("content, expected_text", [
    (encode_table([0]), "states 1 to 1 are missing"), (encode_table([0, 0])[:-1], "state 1"),
    (encode_table([0, 2]), "state 1")], ids=["missing part", "truncated", "target out of range"])
def test_refused_submit_leaves_its_reason(cluster, job_name, tmp_path, is_sealed, content, expected_text):
    valid, invalid = write_parts(tmp_path, [encode_table([0, 0]), content])
    if is_sealed:
        cluster.run("submit", job_name, valid, "--wait")
    cluster.run("submit", job_name, invalid, exit_code=2)
    assert expected_text in cluster.run_json("status", job_name)["reason"]
    assert expected_text in cluster.send_request("GET", f"/?job={job_name}").body.decode()
    assert cluster.run_json("submit", job_name, valid, "--wait")["reason"] is None


def test_input_with_too_many_states_leaves_its_reason(start_small_cluster, tmp_path):
    cluster, path = start_small_cluster(1, 128), tmp_path / "large.dfa"
    cluster.run("generate", "cycle", "--states", 5_000_000, "--symbols", 1, "-o", path)
    for _ in ("free name", "empty job"):
        assert "states alone" in cluster.run("submit", "job", path, exit_code=1).stderr
        assert "states alone" in cluster.run_json("status", "job")["reason"]


def test_sealed_job_shows_a_wrong_digest_until_the_right_one_is_submitted(cluster, job_name, parts):
    cluster.run("submit", job_name, *parts[:2], "--wait")
    cluster.run("submit", job_name, "--expect-input-digest", "0" * 16, exit_code=2)
    assert f"expected {'0' * 16}" in cluster.run_json("wait", job_name)["reason"]
    page = cluster.send_request("GET", f"/?job={job_name}").body.decode()
    assert "<span class='complete'>complete, submit refused" in page and "delete the job" not in page
    assert cluster.run_json("submit", job_name, *cluster.make_digest_option(*parts[:2]))["reason"] is None


@pytest.mark.parametrize("difference", ["header", "rows"])
@pytest.mark.parametrize("command", [["upload"], ["submit", "--wait"]], ids=["uploading", "complete"])
def test_node_records_a_refusal_without_a_report(cluster, job_name, parts, command, difference):
    cluster.run(*command, job_name, *parts[:2])
    before = cluster.run_json("status", job_name)
    if difference == "header":
        part = {**WHOLE_PART, "shape": {**SHAPE, "start_state": 1}}
        assert post_json(cluster, job_name, "checks", {"parts": [part]})["conflict"]
    else:
        part = {"range": {**WHOLE_PART, "row_count": 1}, "checksum": 0, "hash": [1, 2], "receipts": [],
                "members": []}
        post_json(cluster, job_name, f"parts?job_id={before['job_id']}", [part], status=409)

    after = cluster.run_json("status", job_name)
    assert "different input" in after["refused_input"] and after["revision"] > before["revision"]
    cluster.run("wait", job_name, exit_code=2)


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
@pytest.mark.parametrize("difference", ["header", "rows", "division"])
def test_digest_overrides_a_refused_upload_with_names(cluster, job_name, tmp_path, monkeypatch, command,
                                                      difference):
    monkeypatch.chdir(tmp_path)
    contents = {"header": encode_table([0], state_count=3), "rows": encode_table([1, 1]),
                "division": encode_table([0])}
    own, other = write_parts(tmp_path, [encode_table([0, 0]), contents[difference]])
    for path, symbol in [(own, "a"), (other, "b")]:
        write_text(path.with_name(f"{path.name}.syms"), f"{symbol} 1\n")
    cluster.run(command, job_name, own)
    assert "different input" in cluster.run("upload", job_name, other, exit_code=2).stderr
    for path, exit_code in [(other, 2), (own, 0)]:
        cluster.run("submit", job_name, *cluster.make_digest_option(own), "--symbol-table", f"{path}.syms",
                    exit_code=exit_code)
