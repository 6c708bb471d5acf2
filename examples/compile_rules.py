#!/usr/bin/env python3
"""Compiles rules to shard files and byte classes, as the workers of a distributed compiler would.

Usage: compile_rules.py RULES DIRECTORY
A line of RULES is a rule ID, a space and a pattern, which may match anywhere unless it starts with ^. It has
bytes, escapes, classes and dots, each with an optional ?, * or +. DIRECTORY gets shards/ and classes.csv.
"""

import re
import struct
import sys
from pathlib import Path

SHARD_COUNT = 4
ATOM = re.compile(rb"(\\x[0-9a-fA-F]{2}|\\.|\[\^?(?:\\.|[^\]\\])+\]|[^][(){}|^$?*+\\])([?*+]?)")
Step = tuple[frozenset[int], bytes]  # The bytes of an atom, and "", "?" or "*".
Subset = frozenset[tuple[int, int]]  # Pairs of a rule ID and a number of finished steps.


def parse_pattern(pattern: bytes) -> list[Step]:
    pattern = pattern[1:] if pattern.startswith(b"^") else b".*" + pattern
    if ATOM.sub(b"", pattern):
        sys.exit(f"pattern {pattern!r} has unsupported syntax")
    steps = []
    for atom, quantifier in ATOM.findall(pattern):
        members = frozenset(byte for byte in range(256) if re.fullmatch(atom, bytes([byte]), re.DOTALL))
        steps += [(members, b""), (members, b"*")] if quantifier == b"+" else [(members, quantifier)]
    return steps


def close_subset(rules: dict[int, list[Step]], subset: Subset) -> Subset:
    skipped = {(rule_id, index + 1) for rule_id, index in subset
               if index < len(rules[rule_id]) and rules[rule_id][index][1]}
    return subset if skipped <= subset else close_subset(rules, subset | skipped)


def advance_subset(rules: dict[int, list[Step]], subset: Subset, byte: int) -> Subset:
    return close_subset(rules, frozenset(
        (rule_id, index + (rules[rule_id][index][1] != b"*")) for rule_id, index in subset
        if index < len(rules[rule_id]) and byte in rules[rule_id][index][0]))


def write_shards(rules: dict[int, list[Step]], class_bytes: list[int], directory: Path) -> None:
    """A state's ID is `worker << 40 | index`. A transition lies at the owner of its target, and none leads to
    the empty subset."""
    subsets = [close_subset(rules, frozenset((rule_id, 0) for rule_id in rules))]
    ids = {subsets[0]: 0}
    matches: list[list[bytes]] = [[] for _ in range(SHARD_COUNT)]
    transitions: list[list[bytes]] = [[] for _ in range(SHARD_COUNT)]
    for subset in subsets:
        matches[ids[subset] >> 40] += [struct.pack("<QI", ids[subset], rule_id)
                                       for rule_id, index in sorted(subset) if index == len(rules[rule_id])]
        for symbol, byte in enumerate(class_bytes):
            if not (target := advance_subset(rules, subset, byte)):
                continue
            if target not in ids:
                ids[target] = hash(target) % SHARD_COUNT << 40 | len(ids)
                subsets.append(target)
            transitions[ids[target] >> 40].append(struct.pack("<QIQ", ids[subset], symbol, ids[target]))
    directory.mkdir(parents=True, exist_ok=True)
    for index in range(SHARD_COUNT):
        header = struct.pack("<8s4I3QI12x", b"DFASHARD", 1, len(class_bytes), index, SHARD_COUNT, 0,
                             len(matches[index]), len(transitions[index]), 1)
        (directory / f"{index}.shard").write_bytes(b"".join([header, *matches[index], *transitions[index]]))


def main(rules_path: str, directory: str) -> None:
    lines = [line.split(b" ", 1) for line in Path(rules_path).read_bytes().splitlines() if line]
    rules = {int(rule_id): parse_pattern(pattern) for rule_id, pattern in lines}
    signatures = [[byte in members for steps in rules.values() for members, _ in steps]
                  for byte in range(256)]
    first_bytes = [signatures.index(signature) for signature in signatures]
    class_bytes = sorted(set(first_bytes))
    write_shards(rules, class_bytes, Path(directory, "shards"))
    Path(directory, "classes.csv").write_text("byte,symbol\n" + "".join(
        f"{byte},{class_bytes.index(first_byte)}\n" for byte, first_byte in enumerate(first_bytes)))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
