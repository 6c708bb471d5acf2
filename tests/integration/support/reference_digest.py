"""The digest as docs/reference/formats.md and docs/reference/upgrades.md define it."""

import struct
from pathlib import Path

from .small_automata import HEADER
from xxhash import xxh3_64_intdigest


def compute_digest(table_path: Path, formula: int = 2) -> str:
    content = table_path.read_bytes()
    symbol_count = HEADER.unpack_from(content)[2]
    row_size = 4 * (1 + symbol_count)
    digest = xxh3_64_intdigest(content[12:32])
    for state, offset in enumerate(range(HEADER.size, len(content), row_size)):
        term = xxh3_64_intdigest(content[offset:offset + row_size], seed=state)
        if formula == 2 and symbol_count in (2, *range(1, 60, 2)):
            term = xxh3_64_intdigest(struct.pack("<QQ", term, state))
        digest += term
    return f"{digest % 2**64:016x}"
