"""The oracle agrees with the definition of the result."""

import itertools
import random
from array import array
from functools import reduce

from .clients.oracle import UNREACHABLE, compute_blocks, encode_table, minimize_table


def test_drops_unreachable_states_and_numbers_blocks_by_smallest_state():
    rows = [[5, 0], [7, 2], [0, 3], [7, 4], [0, 1]]
    assert minimize_table(encode_table(rows, start_state=4)) == (
        encode_table([[7, 1], [0, 0]], start_state=1), array("I", [UNREACHABLE, 0, 1, 0, 1]).tobytes())


def test_merges_exactly_the_states_that_no_word_distinguishes():
    state_count = 7
    generator = random.Random(1)
    words = [word for length in range(state_count) for word in itertools.product((0, 1), repeat=length)]
    for _ in range(500):
        rows = [[generator.choice((0, 0, 0, 1, 2)), *generator.choices(range(state_count), k=2)]
                for _ in range(state_count)]
        expected = {}
        for start in range(state_count):
            states = (reduce(lambda state, symbol: rows[state][1 + symbol], word, start) for word in words)
            expected.setdefault(tuple(rows[state][0] for state in states), set()).add(start)
        assert sorted(compute_blocks(rows, list(range(state_count))), key=min) == list(expected.values())
