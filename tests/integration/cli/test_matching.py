"""run against Python's regular expressions, and diff against brute force."""

import functools
import itertools
import random
import re
import subprocess

import pytest
from support.local_cluster import BINARY, TIMEOUT_SECONDS
from support.reference_shards import Records, write_shards
from support.small_automata import write_table, write_text

# Each rule is a sequence of (symbols, is_repeated). Symbol 3 is every byte but a, b and c.
SYMBOL_PATTERNS = ["a", "b", "c", "[^abc]"]
BYTE_CLASSES = "byte,symbol\n" + "".join(f"{byte},{b'abc'.find(byte) % 4}\n" for byte in range(256))
WITHOUT_TABLES = ["--labels-are-rule-ids", "--symbols-are-bytes"]


def make_rule(generator):
    prefix = [((0, 1, 2, 3), True)] if generator.random() < 0.7 else []
    return prefix + [(tuple(generator.sample(range(4), generator.choice([1, 1, 2]))),
                      generator.random() < 0.25)
                     for _ in range(generator.randint(1, 5))]


def format_pattern(rule):
    return "".join(f"(?:{'|'.join(SYMBOL_PATTERNS[symbol] for symbol in symbols)}){'*' * is_repeated}"
                   for symbols, is_repeated in rule).encode()


def compile_rules(rules, generator):
    """The subset construction, with random IDs and without the empty subset."""
    def close_subset(positions):
        skipped = {(rule_id, index + 1) for rule_id, index in positions
                   if index < len(rules[rule_id]) and rules[rule_id][index][1]}
        return frozenset(positions) if skipped <= positions else close_subset(positions | skipped)

    subsets = [close_subset({(rule_id, 0) for rule_id in rules})]
    ids = {subsets[0]: generator.getrandbits(64)}
    records = Records(4, ids[subsets[0]], flags=1)
    for subset in subsets:
        records.matches += [(ids[subset], rule_id) for rule_id, index in subset
                            if index == len(rules[rule_id])]
        for symbol in range(4):
            target = close_subset({(rule_id, index + (not rules[rule_id][index][1])) for rule_id,
                                   index in subset
                                   if index < len(rules[rule_id]) and symbol in rules[rule_id][index][0]})
            if target and target not in ids:
                ids[target] = generator.getrandbits(64)
                subsets.append(target)
            if target:
                records.transitions.append((ids[subset], symbol, ids[target]))
    return records


@pytest.mark.parametrize("seed", range(10))
def test_run_agrees_with_regular_expressions(dfamin, tmp_path, seed):
    generator = random.Random(seed)
    rules = {rule_id: make_rule(generator)
             for rule_id in [0, 2**32 - 1, *generator.sample(range(1, 10**6), 5)]}
    write_shards(shards := tmp_path / "shards", compile_rules(rules, generator), 3, generator)
    dfamin.run("minimize", shards, "-o", tmp_path / "a.dfa", "--output-label-table", tmp_path / "labels.csv")
    paths, expected = [tmp_path / f"payload-{index}" for index in range(100)], []
    for index, path in enumerate(paths):
        path.write_bytes(payload := bytes(generator.choices(b"aabbcc\0\n\xff", k=index % 20)))
        expected.append({"path": str(path), "rule_ids": [rule_id for rule_id in sorted(rules)
                                                         if re.match(format_pattern(rules[rule_id]),
                                                                     payload)]})
    assert len({tuple(entry["rule_ids"]) for entry in expected}) > 2

    classes = ["--byte-classes", write_text(tmp_path / "classes.csv", BYTE_CLASSES)]
    table = ["--label-table", tmp_path / "labels.csv"]
    assert dfamin.run_json("run", shards, *paths, *classes) == {"payloads": expected}
    assert dfamin.run_json("run", tmp_path / "a.dfa", *paths, *classes, *table) == {"payloads": expected}
    assert dfamin.run_json("diff", shards, tmp_path / "a.dfa", *classes, *table) == {"changed_rules": []}


def make_rule_automaton(generator, state_count):
    """Returns the rules and the two targets of each state. State 0 is the start state."""
    return [(frozenset(rule for rule in range(5) if generator.random() < 0.2),
             [generator.randrange(state_count) for _ in range(2)]) for _ in range(state_count)]


def find_changes_by_brute_force(old, new):
    @functools.cache
    def run_payload(is_new, payload):
        """Returns the last state and the reported rules."""
        automaton = new if is_new else old
        if not payload:
            return 0, automaton[0][0]
        state, rules = run_payload(is_new, payload[:-1])
        state = automaton[state][1][payload[-1]]
        return state, rules | automaton[state][0]

    changes = {}
    for length in range(len(old) * len(new)):  # A shortest payload repeats no pair of states.
        for payload in map(bytes, itertools.product(range(2), repeat=length)):
            new_rules = run_payload(True, payload)[1]
            for rule in run_payload(False, payload)[1] ^ new_rules:
                changes.setdefault(rule, {"rule_id": rule, "payload": payload.hex(),
                                          "reported_by": "new" if rule in new_rules else "old"})
    return [changes[rule] for rule in sorted(changes)]


def write_labelled_table(path, automaton, generator):
    """Gives each state with a rule a random label of its own, and returns the path of the label table."""
    labels = generator.sample(range(1, 8), len(automaton))
    write_table(path,
                [(label if rules else 0, *targets) for label, (rules, targets) in zip(labels, automaton)])
    return write_text(path.with_suffix(".csv"), "".join(f"{label},{rule}\n" for label, (rules, _) in
                                                        zip(labels, automaton) for rule in rules))


@pytest.mark.parametrize("seed", range(150))
def test_diff_agrees_with_brute_force(dfamin, tmp_path, seed):
    generator = random.Random(seed)
    old, new = make_rule_automaton(generator, 3), make_rule_automaton(generator, 4)
    new[:seed % 4] = old[:seed % 4]
    if seed % 4 == 3:
        new[generator.randrange(3)] = new[3]
    expected = find_changes_by_brute_force(old, new)
    old_path, new_path = tmp_path / "old.dfa", tmp_path / "new.dfa"
    report = dfamin.run_json("diff", old_path, new_path, "--old-label-table",
                             write_labelled_table(old_path, old, generator), "--new-label-table",
                             write_labelled_table(new_path, new, generator), "--symbols-are-bytes",
                             exit_code=1 if expected else 0)
    assert report == {"changed_rules": expected}


def test_diff_ignores_differences_after_a_match_in_both(dfamin, tmp_path):
    once = write_table(tmp_path / "once.dfa", [(0, 1, 2), (9, 4, 4), (0, 3, 4), (0, 4, 4), (0, 4, 4)])
    always = write_table(tmp_path / "always.dfa", [(0, 1, 2), (9, 1, 1), (0, 3, 4), (0, 4, 4), (0, 4, 4)])
    later = write_table(tmp_path / "later.dfa", [(0, 1, 2), (9, 1, 1), (0, 3, 4), (0, 4, 1), (0, 4, 4)])
    assert dfamin.run("diff", once, always, *WITHOUT_TABLES).stdout == "no rule has changed\n"
    assert dfamin.run("diff", once, later, *WITHOUT_TABLES, exit_code=1).stdout == (
        'rule 9: only the new automaton reports it for "\\001\\000\\001" (hex 010001)\n')


def test_diff_compares_bytes_and_not_symbols(dfamin, tmp_path):
    path = write_table(tmp_path / "a.dfa", [(0, 0, 1), (5, 1, 1)])
    old = ["--labels-are-rule-ids", "--byte-classes", write_text(tmp_path / "old.csv", "97,0\n98,0\n99,1\n")]
    new = write_text(tmp_path / "new.csv", 'Symbol,Byte\r\n0,97\r\n"1",98\r\n1,99\r\n')
    assert dfamin.run_json("diff", path, path, *old, "--new-byte-classes", new, exit_code=1) == {
        "changed_rules": [{"rule_id": 5, "payload": "62", "reported_by": "new"}]}
    write_text(new, "97,0\n99,1\n")
    assert "byte 98 has a symbol only in OLD" in dfamin.run("diff", path, path, *old, "--new-byte-classes",
                                                            new,
                                                            exit_code=2).stderr


def test_diff_cannot_tell_if_the_pairs_exceed_its_memory(dfamin, tmp_path):
    paths = [write_table(tmp_path / f"{size}.dfa", [(0, (state + 1) % size) for state in range(size)])
             for size in (300, 301)]
    dfamin.run("diff", *paths, *WITHOUT_TABLES)
    process = dfamin.run("diff", *paths, *WITHOUT_TABLES, "--memory-mib", 1, "--json", exit_code=3)
    assert process.stdout == "" and "pairs of states" in process.stderr


@pytest.fixture
def automaton_path(tmp_path):
    """Label 7 is at the start, and label 8 after byte 1. Label 9 is unreachable."""
    return write_table(tmp_path / "a.dfa", [(7, 0, 1), (8, 0, 0), (9, 2, 2)])


@pytest.mark.parametrize("payload, exit_code, output", [
    (b"", 0, "-: 7\n"), (bytes(300_000) + b"\1\0", 0, "-: 7 8\n"),
    (bytes(300_000) + b"\2", 2, "byte 2 at offset 300000 has no symbol"),
    (b"\x1f\x8b", 2, "byte 31 at offset 0 has no symbol"),
], ids=["empty", "long", "invalid", "gzip-magic"])
def test_run_reads_standard_input(automaton_path, payload, exit_code, output):
    process = subprocess.run([BINARY, "run", automaton_path, "-", *WITHOUT_TABLES], input=payload,
                             capture_output=True, timeout=TIMEOUT_SECONDS)
    assert process.returncode == exit_code and output in (process.stderr or process.stdout).decode()


@pytest.mark.parametrize("command", ["run", "diff"])
@pytest.mark.parametrize("option, content, message", [
    ("--byte-classes", "0,0\n", "add --label-table FILE or --labels-are-rule-ids"),
    ("--label-table", "7,1\n8,1\n", "lacks label 9"),
    ("--label-table", "0,1\n", "label 0 means no match"),
    ("--label-table", "state,label\n7,1\n", "expected label,rule_id"),
    ("--label-table", "7,1,2\n", "has 3 fields, expected 2"),
    ("--label-table", "7,4294967296\n", "rule_id"),
    ("--label-table", "7,-1\n", "rule_id"),
    ("--label-table", "7,\n", "label 7 has no rule_id"),
    ("--label-table", "7,1.000\n", "thousands separators"),
])
def test_labels_need_a_valid_table(dfamin, tmp_path, automaton_path, command, option, content, message):
    assert message in dfamin.run(command, automaton_path, automaton_path, "--symbols-are-bytes", option,
                                 write_text(tmp_path / "table.csv", content), exit_code=2).stderr


@pytest.mark.parametrize("content, message",
                         [("256,0\n", "byte"), ("0,2\n", "symbol"), ("byte,symbol\n", "no row"),
                          ("0,0\n0,1\n", "byte 0 has the symbols 0 and 1")])
def test_invalid_byte_classes_are_refused(dfamin, tmp_path, automaton_path, content, message):
    error = dfamin.run("diff", automaton_path, automaton_path, "--labels-are-rule-ids", "--byte-classes",
                       write_text(tmp_path / "table.csv", content), exit_code=2).stderr
    assert message in error.partition("table.csv")[2]


def test_tables_are_neither_ignored_nor_guessed(dfamin, tmp_path):
    shard, = write_shards(tmp_path / "input", Records(1, 0, 1, [(0, 4)]), 1, random.Random(0))
    table, payload = write_text(tmp_path / "table.csv", "1,5\n"), write_text(tmp_path / "payload", "")
    assert dfamin.run("run", shard, payload, *WITHOUT_TABLES).stdout == f"{payload}: 4\n"
    for arguments in (["run", shard, payload], ["diff", shard, shard, "--symbols-are-bytes"]):
        assert "label table is not used" in dfamin.run(*arguments, "--label-table", table, exit_code=2).stderr
    named = write_text(tmp_path / "a.att", "0 1 a\n1\n")
    assert "add --byte-classes" in dfamin.run("run", named, payload, "--labels-are-rule-ids",
                                              exit_code=2).stderr
