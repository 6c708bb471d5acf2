#!/usr/bin/env python3
r"""Compiles rules to shard files and byte classes, as the workers of a distributed compiler would.

Usage: compile_rules.py RULES DIRECTORY
A line of RULES is a rule ID, a space or a tab, and a pattern, which may match anywhere unless it starts
with ^. It has characters, escapes, classes and dots, each with an optional ?, * or +, which mean the same
as in a bytes pattern of Python's re with DOTALL. The escapes are \xHH, \a \f \n \r \t \v, \d \s \w and
their capitals, and \ before a character that is no letter or digit. Other syntax is an error. Lines with
one ID are alternatives, and a line that starts with # is a comment. DIRECTORY gets shards/ and classes.csv.
"""

import json
import re
import struct
import sys
from pathlib import Path
from typing import NamedTuple

SHARD_COUNT = 4
MAX_RULE_ID = 2**32 - 1
ESCAPE = r"\\x[0-9a-fA-F]{2}|\\[afnrtvdswDSW]|\\(?![0-9a-zA-Z])[ -~]"
CLASS = rf"\[\^?(?:{ESCAPE}|(?![][\\])[ -~])+\]"
# A character of several bytes takes no quantifier. U+FFFD stands for bytes that are not valid UTF-8.
ATOM = re.compile(rf"(?P<atom>{ESCAPE}|{CLASS}|(?![][(){{}}|^$?*+\\])[ -~])(?P<quantifier>[?*+]?)"
                  r"|[^\x00-\xa0\ufffd]")
Step = tuple[frozenset[int], str]  # The bytes of an atom, and "", "?" or "*".
Subset = frozenset[tuple[int, int]]  # Pairs of an index into the rules and a number of finished steps.


class Rule(NamedTuple):
    rule_id: int
    steps: list[Step]


def parse_pattern(pattern: str) -> list[Step]:
    is_anchored = pattern.startswith("^")
    steps: list[Step] = [] if is_anchored else [(frozenset(range(256)), "*")]
    offset = int(is_anchored)
    while offset < len(pattern):
        if not (match := ATOM.match(pattern, offset)):
            raise ValueError(f"pattern has unsupported syntax or invalid UTF-8 at {pattern[offset:]!a}")
        if match[0] == " " and offset in (0, len(pattern) - 1):
            raise ValueError(r"pattern starts or ends with a space; remove it, or write \x20")
        offset = match.end()
        if not match["atom"]:
            steps += [(frozenset([byte]), "") for byte in match[0].encode()]
            continue
        atom = re.compile(match["atom"].encode(), re.DOTALL)
        members = frozenset(byte for byte in range(256) if atom.fullmatch(bytes([byte])))
        quantifier = match["quantifier"]
        steps += [(members, ""), (members, "*")] if quantifier == "+" else [(members, quantifier)]
    return steps


def parse_rule(line: str) -> Rule:
    match = re.fullmatch(r"([0-9]{1,20})([ \t])(.+)", line)
    if not match or int(match[1]) > MAX_RULE_ID:
        raise ValueError(f"line is {line!a}, expected a rule ID up to {MAX_RULE_ID}, a space and a pattern")
    if match[2] == "\t" and match[3].startswith('"'):
        raise ValueError(r'a spreadsheet may have quoted the pattern; remove the quotes, or write \"')
    return Rule(int(match[1]), parse_pattern(match[3]))


def read_rules(path: str) -> list[Rule]:
    content = Path(path).read_bytes()
    text = content.decode(json.detect_encoding(content), errors="replace")
    rules = []
    for line_number, line in enumerate(re.split(r"\r\n|\r|\n", text), start=1):
        try:
            if line.strip() and not line.lstrip().startswith("#"):
                rules.append(parse_rule(line))
        except (ValueError, re.error) as error:
            sys.exit(f"{path}: line {line_number}: {error}")
    return rules or sys.exit(f"{path}: file has no rule")


def close_subset(rules: list[Rule], subset: Subset) -> Subset:
    closure = set(subset)
    for rule_index, step_index in subset:
        for _, quantifier in rules[rule_index].steps[step_index:]:
            if not quantifier:
                break
            step_index += 1
            closure.add((rule_index, step_index))
    return frozenset(closure)


def advance_subset(rules: list[Rule], subset: Subset, byte: int) -> Subset:
    return close_subset(rules, frozenset(
        (rule_index, step_index + (quantifier != "*")) for rule_index, step_index in subset
        for members, quantifier in rules[rule_index].steps[step_index:step_index + 1] if byte in members))


def write_shards(rules: list[Rule], class_bytes: list[int], directory: Path) -> None:
    """A state's ID is `worker << 40 | index`. A transition lies at the owner of its target, and none leads to
    the empty subset."""
    subsets = [close_subset(rules, frozenset((rule_index, 0) for rule_index in range(len(rules))))]
    ids = {subsets[0]: 0}
    matches: list[list[bytes]] = [[] for _ in range(SHARD_COUNT)]
    transitions: list[list[bytes]] = [[] for _ in range(SHARD_COUNT)]
    for subset in subsets:
        rule_ids = {rules[rule_index].rule_id for rule_index, step_index in subset
                    if step_index == len(rules[rule_index].steps)}
        matches[ids[subset] >> 40] += [struct.pack("<QI", ids[subset], rule_id)
                                       for rule_id in sorted(rule_ids)]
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
    rules = read_rules(rules_path)
    signatures = [[byte in members for rule in rules for members, _ in rule.steps] for byte in range(256)]
    first_bytes = [signatures.index(signature) for signature in signatures]
    class_bytes = sorted(set(first_bytes))
    write_shards(rules, class_bytes, Path(directory, "shards"))
    Path(directory, "classes.csv").write_text("byte,symbol\n" + "".join(
        f"{byte},{class_bytes.index(first_byte)}\n" for byte, first_byte in enumerate(first_bytes)))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
