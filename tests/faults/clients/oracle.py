"""Hopcroft's minimization of a table file. It shares neither code nor algorithm with the product."""

import struct
from array import array
from collections import defaultdict
from collections.abc import Sequence

HEADER = struct.Struct("<8sIIQQQQ16x")
UNREACHABLE = 0xFFFFFFFF
WORD_SIZE = 4

Rows = Sequence[Sequence[int]]  # Each row is a label and then the targets.


def encode_table(rows: Rows, start_state: int) -> bytes:
    header = HEADER.pack(b"DFATABLE", 1, len(rows[0]) - 1, len(rows), start_state, 0, len(rows))
    return header + b"".join(array("I", row).tobytes() for row in rows)


def decode_table(table: bytes) -> tuple[Rows, int]:
    _, _, symbol_count, _, start_state, _, _ = HEADER.unpack_from(table)
    words = array("I", table[HEADER.size:])
    row_size = symbol_count + 1
    return [words[offset:offset + row_size] for offset in range(0, len(words), row_size)], start_state


def select_part(content: bytes, row_size: int, part_index: int, part_count: int) -> tuple[int, bytes]:
    """Returns the first state of a part, and its rows."""
    first_state, end_state = (len(content) // row_size * index // part_count
                              for index in (part_index, part_index + 1))
    return first_state, content[first_state * row_size:end_state * row_size]


def slice_result(table: bytes, state_map: bytes, part_index: int, part_count: int,
                 map_entry_size: int = WORD_SIZE) -> tuple[bytes, bytes]:
    """Returns one of `part_count` equal ranges of a result file, and of its state map."""
    header_fields = HEADER.unpack_from(table)[:-2]
    row_size = (header_fields[2] + 1) * WORD_SIZE
    first_state, rows = select_part(table[HEADER.size:], row_size, part_index, part_count)
    return (HEADER.pack(*header_fields, first_state, len(rows) // row_size) + rows,
            select_part(state_map, map_entry_size, part_index, part_count)[1])


def find_reachable_states(rows: Rows, start_state: int) -> list[int]:
    reached = {start_state}
    stack = [start_state]
    while stack:
        new_states = set(rows[stack.pop()][1:]) - reached
        reached |= new_states
        stack.extend(new_states)
    return sorted(reached)


def compute_blocks(rows: Rows, states: list[int]) -> list[set[int]]:
    """Returns the equivalence classes of `states`, which must be closed under the transitions."""
    states_by_label = defaultdict(set)
    incoming_edges = defaultdict(list)
    for state in states:
        states_by_label[rows[state][0]].add(state)
        for symbol, target in enumerate(rows[state][1:]):
            incoming_edges[target].append((symbol, state))
    blocks = list(states_by_label.values())
    block_indexes = {state: index for index, block in enumerate(blocks) for state in block}

    def split_blocks(sources: list[int]) -> None:
        parts = defaultdict(set)
        for source in sources:
            parts[block_indexes[source]].add(source)
        for index, part in parts.items():
            smaller_part = part if 2 * len(part) <= len(blocks[index]) else blocks[index] - part
            if smaller_part:
                blocks[index] -= smaller_part
                block_indexes.update(dict.fromkeys(smaller_part, len(blocks)))
                blocks.append(smaller_part)

    for splitter in blocks:  # The list is also the work queue: each split appends its smaller part.
        sources_by_symbol = defaultdict(list)
        for target in splitter:
            for symbol, source in incoming_edges[target]:
                sources_by_symbol[symbol].append(source)
        for sources in sources_by_symbol.values():
            split_blocks(sources)
    return blocks


def minimize_table(table: bytes) -> tuple[bytes, bytes]:
    """Returns the result file and the state map."""
    rows, start_state = decode_table(table)
    blocks = sorted(compute_blocks(rows, find_reachable_states(rows, start_state)), key=min)
    state_map = array("I", [UNREACHABLE]) * len(rows)
    for index, block in enumerate(blocks):
        for state in block:
            state_map[state] = index
    representatives = (rows[min(block)] for block in blocks)
    minimal_rows = [[row[0], *(state_map[target] for target in row[1:])] for row in representatives]
    return encode_table(minimal_rows, state_map[start_state]), state_map.tobytes()
