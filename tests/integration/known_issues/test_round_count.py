"""Jumps bound the rounds of a deep input."""

from support.known_issues import expect_failure, require_promise
from support.small_automata import write_columns

MAX_ROUND_COUNT = 5 * 1024  # Each kind of jump has run soon after round 4,096.


@expect_failure()
def test_small_blocks_that_two_symbols_keep_apart_are_finished_by_a_jump(dfamin, tmp_path):
    """Two involutions take turns along a cycle, so neither has a direction. The third symbol merges pairs."""
    count = 40_004
    states = range(count)
    path = write_columns(tmp_path / "dihedral.dfa", (state == 0 for state in states),
                         (state ^ 1 for state in states),
                         ((((state + 1) ^ 1) - 1) % count for state in states),
                         ((2 * state - state % 2) % count for state in states))
    report = dfamin.run_json("minimize", path, "-o", tmp_path / "minimal.dfa")
    assert report["minimal_state_count"] == count
    require_promise(report["round"] <= MAX_ROUND_COUNT, f"{report['round']} rounds")
