"""Jumps bound the rounds of a deep input."""

from support.small_automata import write_columns

MAX_ROUND_COUNT = 3 * 1024  # A jump is due after 1,024 plain rounds.


def test_counter_whose_blocks_have_two_members_is_finished_by_a_jump(dfamin, tmp_path):
    """The symbols are "add 1" and "double". Only the first separates the states i and i + count / 2."""
    count = 40_002
    path = write_columns(tmp_path / "counter.dfa", (state == 0 for state in range(count)),
                         ((state + 1) % count for state in range(count)),
                         (2 * state % count for state in range(count)))
    report = dfamin.run_json("minimize", path, "-o", tmp_path / "minimal.dfa")
    assert report["minimal_state_count"] == count
    assert report["round"] <= MAX_ROUND_COUNT
