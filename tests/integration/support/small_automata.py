"""Automata as lists of rows. A row is a label followed by one target per symbol."""

import array
import struct
from collections.abc import Iterable
from pathlib import Path

Rows = list[tuple[int, ...]]

HEADER = struct.Struct("<8sIIQQQQ16x")

# One automaton, as rows and as an edge list.
ROWS = [(0, 1, 2), (1, 2, 0), (0, 2, 2)]
EDGES = "source,symbol,target\n0,0,1\n0,1,2\n1,0,2\n1,1,0\n2,0,2\n2,1,2\n"
LABELS = "state,label\n0,0\n1,1\n2,0\n"


def write_table(path: Path, rows: Rows, start_state: int = 0) -> Path:
    header = HEADER.pack(b"DFATABLE", 1, len(rows[0]) - 1, len(rows), start_state, 0, len(rows))
    path.write_bytes(header + b"".join(struct.pack(f"<{len(row)}I", *row) for row in rows))
    return path


def write_columns(path: Path, *columns: Iterable[int]) -> Path:
    """For large automata. The first column has the labels, and each other one the targets of a symbol."""
    arrays = [array.array("I", iter(column)) for column in columns]
    state_count, table = len(arrays[0]), arrays[0] * len(arrays)
    for index, column in enumerate(arrays):
        table[index::len(arrays)] = column
    with path.open("wb") as file:
        file.write(HEADER.pack(b"DFATABLE", 1, len(arrays) - 1, state_count, 0, 0, state_count))
        table.tofile(file)
    return path


def read_table(path: Path) -> tuple[Rows, int]:
    """Returns the rows and the start state."""
    content = path.read_bytes()
    _, _, symbol_count, _, start_state, _, _ = HEADER.unpack_from(content)
    return list(struct.iter_unpack(f"<{1 + symbol_count}I", content[HEADER.size:])), start_state


def write_text(path: Path, text: str) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(text.encode())
    return path
