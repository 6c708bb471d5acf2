"""Inputs whose numbering scatters similar rows, through the commands."""

import filecmp

from support.job_steps import RESULT_FIELDS

STATE_COUNT = 2**22
GENERATOR_ARGUMENTS = ["generate", "ids", "--states", STATE_COUNT, "--symbols", 20, "--reduction", 1000,
                       "--numbering", "hashed"]
HEADER_SIZE = 64


def test_sorted_upload_gives_the_local_result(cluster, job_name, tmp_path):
    parts = [tmp_path / f"part-{index}.dfa" for index in range(2)]
    for index, part in enumerate(parts):
        cluster.run(*GENERATOR_ARGUMENTS, "--part", f"{index}/2", "-o", part)
    output, state_map = tmp_path / "expected.dfa", tmp_path / "expected.map"
    expected = cluster.run_json("minimize", *parts, "-o", output, "--state-map", state_map)
    assert expected["is_renumbered"]
    cluster.run("verify", "--input", *parts, "--output", output)

    # Unsorted, these rows take 35 bytes each.
    assert cluster.run_json("upload", job_name, *parts)["sent_bytes"] < 20 * STATE_COUNT
    digest_option = cluster.make_digest_option(*parts)
    status = cluster.run_json("submit", job_name, "--workers", 3, "--wait", *digest_option)
    assert [status[field] for field in RESULT_FIELDS] == [expected[field] for field in RESULT_FIELDS]
    assert cluster.run_json("upload", job_name, *parts)["sent_bytes"] == 0

    cluster.run("download", job_name, "-o", tmp_path / "actual.dfa", "--state-map", tmp_path / "actual.map")
    assert filecmp.cmp(tmp_path / "actual.dfa", output, shallow=False)
    assert filecmp.cmp(tmp_path / "actual.map", state_map, shallow=False)
    rows = b""
    for index in range(3):
        cluster.run("download", job_name, "--part", f"{index}/3", "-o", tmp_path / "range.dfa")
        rows += (tmp_path / "range.dfa").read_bytes()[HEADER_SIZE:]
    assert rows == output.read_bytes()[HEADER_SIZE:]
