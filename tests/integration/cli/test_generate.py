"""`dfamin generate` through the command line."""

import struct

import pytest

FAMILIES = ["ids", "sink", "random", "counter", "literal", "layered", "cycle", "fibonacci", "mixed"]
MAX_STATE_COUNT = 2**32 - 2


@pytest.mark.parametrize("arguments", [
    *([family, "--states", 30_011, "--depth", 300] for family in FAMILIES),
    *(["mixed", "--states", 40_000 + index, "--depth", 300, "--numbering", numbering]
      for index, numbering
      in enumerate(["breadth-first", "depth-first", "interleaved", "hashed", "sharded"])),
    ["product", "--states", 300_011, "--depth", 300, "--reduction", 1.7],
    ["ids", "--states", 2_100_005, "--symbols", 4],  # Three flag sets.
    ["ids", "--states", 2_100_003, "--symbols", 4, "--reduction", 2.5],  # Two flag sets, two line numbers.
], ids=lambda arguments: f"{arguments[0]}-{arguments[2]}")
def test_reported_size_equals_the_verified_result(dfamin, tmp_path, arguments):
    expected = dfamin.run_json("generate", *arguments, "-o", tmp_path / "input.dfa.zst")
    result = dfamin.run_json("minimize", tmp_path / "input.dfa.zst", "-o", tmp_path / "output.dfa.zst",
                             "--threads", 2)
    assert result["state_count"] == expected["state_count"] == arguments[2]
    assert result["minimal_state_count"] == expected["minimal_state_count"] < arguments[2]


@pytest.mark.parametrize("state_count", [2, 20_003])
@pytest.mark.parametrize("family", ["ids", "random", "mixed"])
def test_parts_in_mixed_formats_equal_the_whole(dfamin, tmp_path, family, state_count):
    arguments = ["generate", family, "--states", state_count, "--seed", 9]
    parts = [tmp_path / name for name in ["0.dfa", "1.edges", "2.dfa.zst", "3.edges.zst"]]
    for index, part in enumerate(parts):
        dfamin.run(*arguments, "--part", f"{index}/4", "--threads", index + 1, "-o", part)
    dfamin.run(*arguments, "-o", tmp_path / "whole.dfa")
    expected_digest = dfamin.run_json("info", tmp_path / "whole.dfa")["digest"]
    assert dfamin.run_json("info", *parts)["digest"] == expected_digest


def test_writes_the_last_part_of_the_largest_automaton(dfamin, tmp_path):
    part = tmp_path / "last.edges"
    dfamin.run("generate", "random", "--states", MAX_STATE_COUNT, "--part", "999999/1000000", "-o", part)
    content = part.read_bytes()
    state_count, _, first_state, row_count = struct.unpack_from("<4Q", content, 16)
    assert state_count == first_state + row_count == MAX_STATE_COUNT
    sources, _, targets = zip(*struct.iter_unpack("<3I", content[64 + 4 * row_count:]))
    assert set(sources) == set(range(first_state, state_count))
    assert 2**31 < max(targets) < state_count


@pytest.mark.parametrize("arguments, message", [
    (["tree", "--states", 10], "tree"),
    (["ids", "--states", 0], "state_count is 0"),
    (["ids", "--states", -5], "--states"),
    (["ids", "--states", 2**40 + 1], "state_count is 1099511627777"),
    (["ids", "--states", 10, "--reduction", 1001], "reduction is 1001"),
    (["ids", "--states", 10, "--numbering", "sorted"], "sorted"),
    (["ids", "--states", 10, "--part", "2/2"], "2/2"),
])
def test_rejects_bad_arguments_and_writes_nothing(dfamin, tmp_path, arguments, message):
    assert message in dfamin.run("generate", *arguments, "-o", tmp_path / "output.dfa", exit_code=2).stderr
    assert not list(tmp_path.iterdir())
