"""Shard files and their meaning as docs/reference/shards.md defines them, and Moore's algorithm."""

import itertools
import random
import struct
from dataclasses import dataclass, field
from pathlib import Path

from .small_automata import Rows
from xxhash import xxh3_64_intdigest

SHARD_HEADER = struct.Struct("<8sIIIIQQQI12x")
MATCH = struct.Struct("<QI")
TRANSITION = struct.Struct("<QIQ")
MAX_ID = 2**64 - 1


@dataclass
class Records:
    """The content of one file, or of all."""
    symbol_count: int
    start_id: int
    flags: int
    matches: list[tuple[int, int]] = field(default_factory=list)
    transitions: list[tuple[int, int, int]] = field(default_factory=list)

    def list_ids(self) -> list[int]:
        return sorted({self.start_id, *(state for state, _ in self.matches),
                       *(state for source, _, target in self.transitions for state in (source, target))})

    def list_rule_sets(self) -> dict[int, tuple[int, ...]]:
        """Returns the rules of each ID that has any."""
        return {state: tuple(rule for _, rule in pairs)
                for state, pairs in itertools.groupby(sorted(set(self.matches)), key=lambda pair: pair[0])}

    def build_label_table(self) -> dict[tuple[int, ...], int]:
        return {rules: label for label,
                rules in enumerate(sorted(set(self.list_rule_sets().values())), start=1)}

    def format_label_table(self) -> str:
        return "label,rule_id\n" + "".join(f"{label},{rule}\n" for rules,
                                           label in self.build_label_table().items()
                                           for rule in rules)

    def build_automaton(self) -> tuple[Rows, int]:
        """Returns the rows and the start state."""
        states = {state_id: state for state, state_id in enumerate(self.list_ids())}
        targets = {(source, symbol): states[target] for source, symbol, target in self.transitions}
        rule_sets, labels, dead_state = self.list_rule_sets(), self.build_label_table(), len(states)
        rows = [(labels.get(rule_sets.get(state_id, ()), 0),
                 *(targets.get((state_id, symbol), dead_state) for symbol in range(self.symbol_count)))
                for state_id in states]
        if len(targets) < len(states) * self.symbol_count:
            rows.append((0, *[dead_state] * self.symbol_count))
        return rows, states[self.start_id]


def encode_shard(records: Records, shard_index: int = 0, shard_count: int = 1) -> bytes:
    header = SHARD_HEADER.pack(b"DFASHARD", 1, records.symbol_count, shard_index, shard_count,
                               records.start_id,
                               len(records.matches), len(records.transitions), records.flags)
    return b"".join([header, *itertools.starmap(MATCH.pack, records.matches),
                     *itertools.starmap(TRANSITION.pack, records.transitions)])


def decode_shard(content: bytes) -> Records:
    header = SHARD_HEADER.unpack_from(content)
    _, _, symbol_count, _, _, start_id, match_count, transition_count, flags = header
    boundary = SHARD_HEADER.size + MATCH.size * match_count
    assert len(content) == boundary + TRANSITION.size * transition_count
    matches = [(state, rule) for state, rule in MATCH.iter_unpack(content[SHARD_HEADER.size:boundary])]
    transitions = [(source, symbol, target) for source, symbol, target
                   in TRANSITION.iter_unpack(content[boundary:])]
    return Records(symbol_count, start_id, flags, matches, transitions)


def write_shards(directory: Path, records: Records, shard_count: int, generator: random.Random) -> list[Path]:
    """Puts each record at a random position of a random file."""
    shards = [Records(records.symbol_count, records.start_id, records.flags) for _ in range(shard_count)]
    for match in generator.sample(records.matches, len(records.matches)):
        generator.choice(shards).matches.append(match)
    for transition in generator.sample(records.transitions, len(records.transitions)):
        generator.choice(shards).transitions.append(transition)
    directory.mkdir(exist_ok=True)
    paths = [directory / f"worker-{index}.shard" for index in range(shard_count)]
    for index, path in enumerate(paths):
        path.write_bytes(encode_shard(shards[index], index, shard_count))
    return paths


def sum_digest_shares(paths: list[Path]) -> str:
    return f"{sum(xxh3_64_intdigest(path.read_bytes()) for path in paths) % 2**64:016x}"


def minimize_rows(rows: Rows, start_state: int) -> tuple[Rows, int, dict[int, int]]:
    """Returns the rows and the start state of the result, and the output state of each reachable state."""
    reachable, frontier = {start_state}, {start_state}
    while frontier := {target for state in frontier for target in rows[state][1:]} - reachable:
        reachable |= frontier
    blocks = dict.fromkeys(sorted(reachable), 0)
    while True:
        numbers: dict[tuple[int, ...], int] = {}
        refined = {state: numbers.setdefault((rows[state][0],
                                              *(blocks[target] for target in rows[state][1:])),
                                             len(numbers)) for state in blocks}
        if refined == blocks:
            return list(numbers), blocks[start_state], blocks
        blocks = refined
