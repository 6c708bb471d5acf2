"""examples/compile_rules.py compiles a rule exactly, or names its line and refuses it."""

import random
import re
import subprocess
import sys

import pytest
from support.local_cluster import PROJECT_DIRECTORY, TIMEOUT_SECONDS

ATOMS = ["a", "b", " ", ".", r"\d", r"\W", r"\s", r"\n", r"\x61", r"\.", r"\\",
         "[ab]", "[^a]", r"[\d.]", r"[\]-a]"]


def compile_rules(directory, content):
    (directory / "rules.txt").write_bytes(content)
    command = [sys.executable, PROJECT_DIRECTORY / "examples/compile_rules.py", directory / "rules.txt",
               directory / "compiled"]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


def list_matches(dfamin, directory, payloads):
    paths = [directory / f"payload-{index}" for index in range(len(payloads))]
    for path, payload in zip(paths, payloads):
        path.write_bytes(payload)
    report = dfamin.run_json("run", directory / "compiled/shards", *paths,
                             "--byte-classes", directory / "compiled/classes.csv")
    return [entry["rule_ids"] for entry in report["payloads"]]


@pytest.mark.parametrize("seed", range(5))
def test_rules_match_as_regular_expressions_do(dfamin, tmp_path, seed):
    """Rules with one ID are alternatives."""
    generator = random.Random(seed)
    rules = [(index % 3, generator.choice(["^", "a", "b"]) + "".join(
        generator.choice(ATOMS) + generator.choice(["", "", "?", "*", "+"]) for _ in range(3)) + "1")
        for index in range(5)]
    text = "".join(f"{rule_id} {pattern}\n" for rule_id, pattern in rules)
    assert compile_rules(tmp_path, text.encode()).returncode == 0
    payloads = [bytes(generator.choices(b"aabb11 .\n\\]", k=index % 25)) for index in range(500)]
    expected = [sorted({rule_id for rule_id, pattern in rules
                        if re.search(pattern.encode(), payload, re.DOTALL)}) for payload in payloads]
    assert any(expected) and list_matches(dfamin, tmp_path, payloads) == expected


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_file_of_a_windows_editor_equals_a_clean_one(dfamin, tmp_path, encoding):
    text = "# Web rules\r\n7\tGET /admin\r\n  \r\n7 GET /login\r\n8 caf\u00e9\r\n9 ^a?a?b"
    assert compile_rules(tmp_path, text.encode(encoding)).returncode == 0
    payloads = [b"GET /admin", b"GET /login", "caf\u00e9".encode(), b"aab", b"GET /"]
    assert list_matches(dfamin, tmp_path, payloads) == [[7], [7], [8], [9], []]


@pytest.mark.parametrize("line", [
    rb"2 \bshell\b", rb"2 \Aa", rb"2 a\Z", rb"2 a\1", rb"2 \012", rb"2 \x4", rb"2 [\b]", b"2 a$", b"2 (a)",
    b"2 a|b", b"2 a{2}", b"2 a+?", b"2 *a", b"2 [z-a]", b"2 [^]", b"2 [[:digit:]]", b"2 a\\", b"2 a ",
    b"2  a", b"2 a\tnote", b'2\t"a,b"', b"2,a", b"2", b"2 ", b"x a", b"-2 a", b"4294967296 a", b"2 caf\xe9",
    "2 \u00e9+".encode(), "2 [\u00e9]".encode()])
def test_other_line_is_named_and_refused(tmp_path, line):
    process = compile_rules(tmp_path, b"1 a\n" + line + b"\n")
    assert process.returncode == 1 and process.stderr.startswith(f"{tmp_path / 'rules.txt'}: line 2: ")
    assert not (tmp_path / "compiled").exists()
