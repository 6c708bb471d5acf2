#!/usr/bin/python3
"""Writes an automaton as table parts, as a rule compiler would. Usage: write_parts.py DIRECTORY

The automaton accepts the decimal numbers that 7 divides. It tracks the remainder modulo 7,000 instead of
modulo 7, so its 7,000 states minimize to 7.

Prints the digest for `dfamin submit --expect-input-digest`. Requires the package python3-xxhash.
"""

import argparse
import struct
from pathlib import Path

from xxhash import xxh3_64_intdigest

STATE_COUNT = 7000
SYMBOL_COUNT = 10
START_STATE = 0
PART_COUNT = 4

# Magic, version, symbol_count, state_count, start_state, first_state, row_count (docs/reference/formats.md).
HEADER = struct.Struct("<8sIIQQQQ16x")
# Version 2 has 64-bit targets. The digest is defined over the rows of the lowest version that fits.
VERSION = 1 if STATE_COUNT <= 2**32 - 2 else 2
# The label, and one target per symbol.
ROW = struct.Struct(f"<I{SYMBOL_COUNT}{'I' if VERSION == 1 else 'Q'}")


def encode_row(state: int) -> bytes:
    label = 1 if state % 7 == 0 else 0
    return ROW.pack(label, *((state * 10 + digit) % STATE_COUNT for digit in range(SYMBOL_COUNT)))


def hash_row(state: int, row: bytes) -> int:
    """Returns the term of `state` in the digest (docs/reference/formats.md)."""
    term: int = xxh3_64_intdigest(row, seed=state)
    if SYMBOL_COUNT == 2 or (SYMBOL_COUNT % 2 == 1 and SYMBOL_COUNT < 60):
        term = xxh3_64_intdigest(struct.pack("<QQ", term, state))
    return term


def write_part(path: Path, states: range) -> int:
    """Returns the part's share of the digest. It comes from the rows in memory, not from the file."""
    header = HEADER.pack(b"DFATABLE", VERSION, SYMBOL_COUNT, STATE_COUNT, START_STATE,
                         states.start, len(states))
    digest_share = xxh3_64_intdigest(header[12:32]) if 0 in states else 0
    with path.open("wb") as file:
        file.write(header)
        for state in states:
            row = encode_row(state)
            file.write(row)
            digest_share += hash_row(state, row)
    return digest_share % 2**64


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    directory.mkdir(parents=True, exist_ok=True)
    digest = 0
    for index in range(PART_COUNT):
        states = range(STATE_COUNT * index // PART_COUNT, STATE_COUNT * (index + 1) // PART_COUNT)
        digest += write_part(directory / f"part-{index}.dfa", states)
    print(f"{digest % 2**64:016x}")


if __name__ == "__main__":
    main()
