"""Derives the expected outputs for the shard files of `dfamin generate` from those for its table."""

import struct
from array import array

from .oracle import HEADER, UNREACHABLE

MAP_ENTRY = struct.Struct("<QQ")
UNREACHABLE_OUTPUT_STATE = 2**64 - 1
WORKER_SHIFT = 40


def list_labels(table: bytes) -> list[int]:
    """Returns 0 and the labels of `table`, sorted. The index of each is its label in a shard job."""
    row_size = HEADER.unpack_from(table)[2] + 1
    return sorted({0, *array("I", table[HEADER.size:])[::row_size]})


def renumber_labels(table: bytes, labels: list[int]) -> bytes:
    row_size = HEADER.unpack_from(table)[2] + 1
    label_indexes = {label: index for index, label in enumerate(labels)}
    words = array("I", table[HEADER.size:])
    words[::row_size] = array("I", (label_indexes[label] for label in words[::row_size]))
    return table[:HEADER.size] + words.tobytes()


def format_label_table(labels: list[int]) -> bytes:
    lines = (f"{index},{rule_id}\n" for index, label in enumerate(labels) if label
             for rule_id in range(label, label + label % 3 + 1))
    return "".join(["label,rule_id\n", *lines]).encode()


def add_state_ids(state_map: bytes, shard_count: int) -> bytes:
    output_states = array("I", state_map)
    entries = []
    for worker in range(shard_count):
        first_state, end_state = (len(output_states) * index // shard_count for index in (worker, worker + 1))
        entries += [MAP_ENTRY.pack(worker << WORKER_SHIFT | index,
                                   UNREACHABLE_OUTPUT_STATE if state == UNREACHABLE else state)
                    for index, state in enumerate(output_states[first_state:end_state])]
    return b"".join(entries)
