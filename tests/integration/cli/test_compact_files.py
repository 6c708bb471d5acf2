""".dfz files in each command, and the way from rules to a sensor's file."""

import random
import re
import subprocess
import sys

import pytest
from support.local_cluster import PROJECT_DIRECTORY
from support.small_automata import write_table, write_text

RULES = {7: rb"GET /a+dmin", 2044: rb"^POST [^\n]*\.php", 2**32 - 1: rb"\x00\xff?\x01", 0: rb"id=\d\d.x"}
FRAGMENTS = [b"GET /", b"a", b"admin", b"POST ", b".php", b"\n", b"\0", b"\xff", b"\1", b"id=42", b"x", b"xx"]
ROWS = [(0, 0, 1), (5, 1, 2), (6, 2, 2), (6, 2, 3)]


@pytest.fixture
def tables(tmp_path):
    return ["--label-table", write_text(tmp_path / "labels.csv", "5,50\n6,60\n6,61\n"),
            "--byte-classes", write_text(tmp_path / "classes.csv", "97,0\n98,1\n")]


@pytest.fixture
def compact_file(dfamin, tmp_path, tables):
    dfamin.run("convert", write_table(tmp_path / "a.dfa", ROWS), "-o", tmp_path / "a.dfz", *tables)
    return tmp_path / "a.dfz"


def list_rules(dfamin, automaton, payload, *options):
    path = write_text(automaton.parent / "payload", payload)
    return dfamin.run_json("run", automaton, path, *options)["payloads"][0]["rule_ids"]


def test_rules_reach_a_sensor_through_shards_and_a_cluster(cluster, job_name, tmp_path):
    (tmp_path / "rules.txt").write_bytes(b"".join(b"%d %s\n" % rule for rule in RULES.items()))
    subprocess.run([sys.executable, PROJECT_DIRECTORY / "examples/compile_rules.py", tmp_path / "rules.txt",
                    tmp_path / "compiled"], check=True)
    cluster.run("submit", job_name, tmp_path / "compiled/shards", "--byte-classes",
                tmp_path / "compiled/classes.csv", "--workers", 3, "--wait")
    cluster.run("download", job_name, "-o", tmp_path / "sensor.dfz")
    (parts := tmp_path / "parts").mkdir()
    for index in range(3):
        cluster.run("download", job_name, "-o", parts / f"{index}.dfz", "--part", f"{index}/3")

    generator, expected = random.Random(1), []
    for index in range(300):
        payload = b"".join(generator.choices(FRAGMENTS, k=index % 30))
        (path := tmp_path / f"payload-{index}").write_bytes(payload)
        expected.append({"path": str(path), "rule_ids": [
            rule_id for rule_id in sorted(RULES) if re.search(RULES[rule_id], payload, re.DOTALL)]})
    assert {rule_id for entry in expected for rule_id in entry["rule_ids"]} == set(RULES)
    for automaton in (tmp_path / "sensor.dfz", parts):
        assert cluster.run_json("run", automaton, *(entry["path"] for entry in expected)) == {
            "payloads": expected}

    (parts / "1.dfz").unlink()
    assert "are missing" in cluster.run("run", parts, expected[0]["path"], exit_code=2).stderr


@pytest.mark.parametrize("options", [("ids", "--numbering", "sharded"), ("random", "--symbols", 300),
                                     ("counter", "--symbols", 2)])
def test_round_trip_keeps_every_byte(dfamin, tmp_path, options):
    dfamin.run("generate", *options, "--states", 20_000, "-o", tmp_path / "a.dfa")
    digest = dfamin.run_json("convert", tmp_path / "a.dfa", "-o", tmp_path / "a.dfz")["digest"]
    assert dfamin.run_json("info", tmp_path / "a.dfz")["digest"] == digest
    dfamin.run("convert", tmp_path / "a.dfz", "-o", tmp_path / "b.dfa")
    assert (tmp_path / "b.dfa").read_bytes() == (tmp_path / "a.dfa").read_bytes()
    dfamin.run("minimize", tmp_path / "a.dfz", "-o", tmp_path / "minimal.dfz")
    dfamin.run("verify", "--input", tmp_path / "a.dfa", "--output", tmp_path / "minimal.dfz")


def test_tables_travel_through_each_command(cluster, job_name, tmp_path, compact_file):
    assert list_rules(cluster, compact_file, "abb") == [50, 60, 61]
    assert cluster.run_json("minimize", compact_file, "-o", tmp_path / "b.dfz")["minimal_state_count"] == 3
    cluster.run("submit", job_name, compact_file, "--wait")
    cluster.run("download", job_name, "-o", tmp_path / "c.dfz")
    for name in ("b.dfz", "c.dfz"):
        assert list_rules(cluster, tmp_path / name, "aba") == [50]
        assert cluster.run_json("diff", compact_file, tmp_path / name) == {"changed_rules": []}

    assert "--output-label-table" in cluster.run("convert", compact_file, "-o", tmp_path / "d.dfa").stderr
    cluster.run("convert", compact_file, "-o", tmp_path / "d.dfa", "--output-label-table", tmp_path / "d.csv",
                "--output-byte-classes", tmp_path / "e.csv")
    assert list_rules(cluster, tmp_path / "d.dfa", "bb", "--label-table", tmp_path / "d.csv",
                      "--byte-classes", tmp_path / "e.csv") == [50, 60, 61]


def test_file_without_tables_takes_the_options(dfamin, tmp_path, tables):
    dfamin.run("convert", write_table(tmp_path / "a.dfa", ROWS), "-o", (path := tmp_path / "a.dfz"))
    assert list_rules(dfamin, path, "bb", *tables) == [50, 60, 61]
    assert list_rules(dfamin, path, "\1\1", "--labels-are-rule-ids", "--symbols-are-bytes") == [5, 6]
    assert "no rule IDs" in dfamin.run("run", path, path, exit_code=2).stderr
    write_text(tables[1], "5,50\n")
    assert "lacks label 6" in dfamin.run("run", path, path, *tables, exit_code=2).stderr
    assert "lacks label 6" in dfamin.run("convert", path, "-o", tmp_path / "b.dfz", *tables,
                                         exit_code=2).stderr
    assert not (tmp_path / "b.dfz").exists()


def test_other_tables_are_refused(cluster, job_name, tmp_path, compact_file):
    for option, content in (("--label-table", "5,1\n6,2\n"), ("--byte-classes", "97,1\n98,0\n")):
        other = [option, write_text(tmp_path / "other.csv", content)]
        for command in (["run", compact_file, compact_file], ["submit", job_name, compact_file],
                        ["convert", compact_file, "-o", tmp_path / "b.dfz"]):
            assert "has its own" in cluster.run(*command, *other, exit_code=2).stderr
        assert "only a .dfz" in cluster.run("minimize", tmp_path / "a.dfa", "-o", tmp_path / "b.dfa", *other,
                                            exit_code=2).stderr


@pytest.mark.parametrize(("labels", "classes", "check"), [
    ("5,50\n6,60\n6,61\n7,70\n", "97,0\n98,1\n", None),
    ("5,50\n6,60\n", "97,0\n98,1\n", "label_table"),
    ("5,50\n6,60\n6,61\n", "97,1\n98,0\n", "byte_classes"),
    ("5,50\n6,60\n6,61\n", None, "byte_classes")])
def test_verify_compares_the_tables(dfamin, tmp_path, compact_file, labels, classes, check):
    options = ["--label-table", write_text(tmp_path / "b.csv", labels)]
    if classes:
        options += ["--byte-classes", write_text(tmp_path / "c.csv", classes)]
    dfamin.run("minimize", tmp_path / "a.dfa", "-o", (output := tmp_path / "b.dfz"), *options)
    report = dfamin.run_json("verify", "--input", compact_file, "--output", output,
                             exit_code=1 if check else 0)
    assert report.get("failed_check") == check


def test_rules_for_named_symbols_need_byte_classes(dfamin, tmp_path):
    """A scanner would take each byte for the symbol of that number."""
    command = ["convert", write_text(tmp_path / "a.att", "0 1 a a\n0 0 b b\n1 1 a a\n1 1 b b\n1\n"),
               "-o", tmp_path / "a.dfz", "--label-table", write_text(tmp_path / "labels.csv", "1,50\n")]
    assert "--byte-classes" in dfamin.run(*command, exit_code=2).stderr
    assert not (tmp_path / "a.dfz").exists()
    dfamin.run(*command, "--byte-classes", write_text(tmp_path / "classes.csv", "97,0\n98,1\n"))
    assert list_rules(dfamin, tmp_path / "a.dfz", "ba") == [50]


def test_unusable_files_are_named(dfamin, tmp_path, compact_file):
    assert "cannot write" in dfamin.run("convert", compact_file, "-o", tmp_path / "a.dfz.zst",
                                        exit_code=2).stderr
    subprocess.run(["zstd", "--quiet", compact_file], check=True)
    assert "cannot be compressed" in dfamin.run("info", tmp_path / "a.dfz.zst", exit_code=2).stderr
    content = bytearray(compact_file.read_bytes())
    content[90] ^= 1
    for damaged in (content, content[:-1]):
        compact_file.write_bytes(damaged)
        for command in (["info", compact_file], ["run", compact_file, tmp_path / "labels.csv"]):
            assert f"{compact_file}: file is damaged" in dfamin.run(*command, exit_code=2).stderr
