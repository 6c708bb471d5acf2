"""minimize, info, convert and verify, on files that the tests write by the documented format."""

import struct

import pytest
from support.small_automata import write_table

# Each row is a label and two targets. States 1 and 2 are equivalent, and state 4 is unreachable.
INPUT_ROWS = [(0, 1, 2), (0, 1, 3), (0, 2, 3), (1, 3, 3), (7, 0, 0)]
MINIMAL_ROWS = [(0, 1, 1), (0, 1, 2), (1, 2, 2)]


@pytest.fixture
def input_path(tmp_path):
    return write_table(tmp_path / "input.dfa", INPUT_ROWS)


def test_minimize_writes_result_and_state_map(dfamin, tmp_path, input_path):
    output, state_map = tmp_path / "output.dfa", tmp_path / "states.map"
    report = dfamin.run_json("minimize", input_path, "-o", output, "--state-map", state_map)

    assert output.read_bytes() == write_table(tmp_path / "expected.dfa", MINIMAL_ROWS).read_bytes()
    assert struct.unpack("<5I", state_map.read_bytes()) == (0, 1, 1, 2, 0xFFFFFFFF)
    assert (report["state"], report["state_count"], report["minimal_state_count"]) == ("complete", 5, 3)
    assert {"read", "rounds", "verification", "write"} <= report["phase_seconds"].keys()
    assert report["digest"] == dfamin.run_json("info", output)["digest"]
    assert report["digest"] == dfamin.run_json("verify", "--input", input_path, "--output", output)["digest"]


@pytest.mark.parametrize("extension", ["dfa.zst", "edges", "edges.zst"])
def test_convert_round_trips(dfamin, tmp_path, small_input, extension):
    dfamin.run("convert", small_input, "-o", tmp_path / f"converted.{extension}")
    dfamin.run("convert", tmp_path, "-o", tmp_path / "restored.dfa")
    assert (tmp_path / "restored.dfa").read_bytes() == small_input.read_bytes()


@pytest.mark.parametrize("command", ["minimize", "convert"])
def test_bad_input_leaves_existing_output_unchanged(dfamin, tmp_path, command):
    bad_input = write_table(tmp_path / "bad.dfa", [(0, 1), (0, 2)])
    output = tmp_path / "output.dfa"
    output.write_text("previous")
    assert "bad.dfa: state 1:" in dfamin.run(command, bad_input, "-o", output, exit_code=2).stderr
    assert output.read_text() == "previous"
    assert sorted(tmp_path.iterdir()) == [bad_input, output]


def test_minimize_rejects_unusable_output_paths(dfamin, tmp_path, input_path):
    dfamin.run("minimize", input_path, "-o", tmp_path / "absent" / "output.dfa", exit_code=2)
    dfamin.run("minimize", input_path, "-o", tmp_path / "same", "--state-map", tmp_path / "same", exit_code=2)
    assert list(tmp_path.iterdir()) == [input_path]


@pytest.mark.parametrize(
    "rows, reason",
    [
        ([(0, 0, 1), (1, 1, 1)], "the word [1] gives label 0 in the input and 1 in the output"),
        ([(0, 1, 1), (0, 1, 2), (1, 0, 2)], "the word [0 1 0] gives label 1 in the input and 0"),
        ([(0, 1, 1), (0, 1, 2), (2, 2, 2)], "the word [0 1] gives label 1 in the input and 2"),
        ([(1, 0, 0)], "the word [] gives label 0"),
        (INPUT_ROWS[:4], "not minimal: it has 4 states, expected 3"),
        ([(0, 2, 2), (1, 1, 1), (0, 2, 1)], "not numbered in order"),
        ([(0, 0)], "symbol_count 1, expected 2"),
    ],
)
def test_verify_explains_wrong_output(dfamin, tmp_path, input_path, rows, reason):
    output = write_table(tmp_path / "output.dfa", rows)
    assert reason in dfamin.run("verify", "--input", input_path, "--output", output, exit_code=1).stderr
