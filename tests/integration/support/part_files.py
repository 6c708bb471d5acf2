"""Encodes parts of automata with one symbol."""

import struct


def encode_part(magic, words, state_count=2, first_state=0, row_count=2, start_state=0):
    """Returns a part of an automaton with one symbol."""
    return struct.pack(f"<8sIIQQQQ16x{len(words)}I", magic, 1, 1, state_count, start_state, first_state,
                       row_count, *words)


def encode_table(targets, **header):
    return encode_part(b"DFATABLE", [word for target in targets for word in (0, target)],
                       **{"row_count": len(targets), **header})


def write_parts(directory, contents):
    paths = [directory / f"part-{index}.dfa" for index in range(len(contents))]
    for path, content in zip(paths, contents):
        path.write_bytes(content)
    return paths


def write_single_state_parts(directory, states, state_count):
    return write_parts(directory, [encode_table([state // 2], state_count=state_count, first_state=state)
                                   for state in states])
