#!/usr/bin/python3
"""Writes an automaton as table parts, as a rule compiler would. Usage: write_parts.py DIRECTORY

The automaton accepts the decimal numbers that 7 divides. It tracks the remainder modulo 7,000 instead of
modulo 7, so its 7,000 states minimize to 7.
"""

import argparse
import struct
from pathlib import Path

STATE_COUNT = 7000
SYMBOL_COUNT = 10
START_STATE = 0
PART_COUNT = 4

# Magic, version, symbol_count, state_count, start_state, first_state, row_count (docs/formats.md).
HEADER = struct.Struct("<8sIIQQQQ16x")
# The label, and one target per symbol.
ROW = struct.Struct(f"<{1 + SYMBOL_COUNT}I")


def encode_row(state: int) -> bytes:
    label = 1 if state % 7 == 0 else 0
    return ROW.pack(label, *((state * 10 + digit) % STATE_COUNT for digit in range(SYMBOL_COUNT)))


def write_part(path: Path, states: range) -> None:
    with path.open("wb") as file:
        file.write(HEADER.pack(b"DFATABLE", 1, SYMBOL_COUNT, STATE_COUNT, START_STATE, states.start,
                               len(states)))
        file.writelines(map(encode_row, states))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    directory.mkdir(parents=True, exist_ok=True)
    for index in range(PART_COUNT):
        states = range(STATE_COUNT * index // PART_COUNT, STATE_COUNT * (index + 1) // PART_COUNT)
        write_part(directory / f"part-{index}.dfa", states)


if __name__ == "__main__":
    main()
