"""`dfamin verify` on damaged results, against a search of the product automaton."""

import random

from support.small_automata import read_table, write_table


def find_shortest_difference(left, right):
    """Returns the length of a shortest word with different labels, or None."""
    distances = {(0, 0): 0}
    queue = [(0, 0)]
    for pair in queue:
        left_row, right_row = left[pair[0]], right[pair[1]]
        if left_row[0] != right_row[0]:
            return distances[pair]
        for targets in set(zip(left_row[1:], right_row[1:])) - distances.keys():
            distances[targets] = distances[pair] + 1
            queue.append(targets)
    return None


def get_word_label(rows, word):
    state = 0
    for symbol in word:
        state = rows[state][1 + symbol]
    return rows[state][0]


def test_wrong_merge_gives_shortest_word(dfamin, tmp_path):
    generator = random.Random(1)
    path, output = tmp_path / "input.dfa", tmp_path / "output.dfa"
    for state_count in range(10, 50):
        # Symbol 0 forms a chain to the only labelled state, so no states are equivalent.
        rows = [(7 * (state == state_count - 1), (state + 1) % state_count, generator.randrange(state_count))
                for state in range(state_count)]
        dfamin.run("minimize", write_table(path, rows), "-o", output)
        assert read_table(output) == (rows, 0)
        kept, removed = generator.sample(range(state_count), 2)
        merged = [(row[0], *[kept if target == removed else target for target in row[1:]]) for row in rows]
        write_table(output, merged)

        report = dfamin.run_json("verify", "--input", path, "--output", output, exit_code=1)

        assert report["failed_check"] == "equivalence"
        assert len(report["word"]) == find_shortest_difference(rows, merged)
        assert get_word_label(rows, report["word"]) == report["input_label"] != report["output_label"]
        assert get_word_label(merged, report["word"]) == report["output_label"]


def test_equivalent_outputs_fail_other_checks(dfamin, tmp_path):
    path = write_table(tmp_path / "input.dfa", [(0, 1), (1, 1)])
    for rows, check, reason in [([(0, 1), (1, 1), (5, 0)], "reachability", "state 2 is unreachable"),
                                ([(0, 1), (1, 2), (1, 1)], "minimality", "state 2 is equivalent to state 1")]:
        output = write_table(tmp_path / "output.dfa", rows)
        report = dfamin.run_json("verify", "--input", path, "--output", output, exit_code=1)
        assert (report["verified"], report["failed_check"]) == (False, check)
        assert reason in report["reason"]


def test_invalid_output_is_bad_input(dfamin, tmp_path):
    path = write_table(tmp_path / "input.dfa", [(0, 0)])
    for output in [write_table(tmp_path / "output.dfa", [(0, 1)]), tmp_path / "absent.att"]:
        assert output.name in dfamin.run("verify", "--input", path, "--output", output, exit_code=2).stderr
