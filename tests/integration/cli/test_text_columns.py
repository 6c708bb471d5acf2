"""Empty cells, spellings of values, and the alphabet of text files."""

import csv
import io
import itertools
import random
import re

import pytest
from support.small_automata import EDGES, LABELS, ROWS, write_table, write_text

DIALECTS = [None, "openfst", "openfst-acceptor", "foma", "hfst"]
WILDCARD = "@_IDENTITY_SYMBOL_@"


def make_dialect_option(dialect):
    return ["--att-dialect", dialect] if dialect else []


@pytest.fixture
def edges(tmp_path):
    return write_text(tmp_path / "edges.csv", EDGES)


@pytest.mark.parametrize("has_index", [False, True])
@pytest.mark.parametrize("separator", [" ", ",", "\t"])
def test_csv_writer_is_read_in_any_column_order(load_files, edges, tmp_path, separator, has_index):
    generator = random.Random(1)
    notes = ["", "", "5", "2 rules", "\nsee 5, 6", '"']
    for names in itertools.permutations(["state", "label", "start", "notes"]):
        text = io.StringIO()
        writer = csv.DictWriter(text, [""] * has_index + [*names], delimiter=separator, extrasaction="ignore")
        writer.writeheader()
        for state, start in enumerate(["", "", 1]):
            writer.writerow({"": 7, "state": state, "label": ROWS[state][0], "start": start,
                             "notes": generator.choice(notes)})
        assert load_files(edges, write_text(tmp_path / "labels.csv", text.getvalue())) == (ROWS, 2)


@pytest.mark.parametrize("text", [
    "state label start\n0     0     1\n1     1\n2     0\n",
    "state  label  start\n0  0  1\n1  1\n2  0\n",
    " state  notes  label\n     0  first      0\n     1     \"\"      1\n     2   last      0\n",
    "# state start label\n  0   1   0\n  1   0   1\n  2   0   0\n",
    "# state label\n0\t0\n1\t1\n2\t0\n",
])
def test_padding_is_not_an_empty_cell(load_files, edges, tmp_path, text):
    assert load_files(edges, write_text(tmp_path / "labels.csv", text)) == (ROWS, 0)


@pytest.mark.parametrize("text", [
    "state  label  start\n0      0      1\n1             0\n2      0      0\n",
    "state label start\n0 0 1\n1  0\n2 0 0\n",
    " state label start\n0 0 1 1\n1 1 0\n2 2 0\n",
    "state  label  notes\n0      0\n1             2 rules\n2      0\n",
    "state  notes  label  start\n0      a      0      1\n1             7      0\n2      b      0      0\n",
])
def test_blank_cell_moves_no_column(dfamin, edges, tmp_path, text):
    labels = write_text(tmp_path / "labels.csv", text)
    assert "line 3" in dfamin.run("info", edges, labels, exit_code=2).stderr


def test_no_row_is_skipped_as_a_title(dfamin, load_files, edges, tmp_path):
    labels = write_text(tmp_path / "labels.csv", LABELS)
    write_text(edges, "".join(f"# source symbol target\n{state:e} {symbol:e} {ROWS[state][1 + symbol]:e}\n"
                              for symbol in (1, 0) for state in range(3)))
    assert load_files(edges, labels) == (ROWS, 0)
    write_text(edges, "0.0,2.0,0.0\n1.0,2.0,0.0\n2.0,2.0,0.0\n" + EDGES)
    assert "line 1: row precedes the header" in dfamin.run("info", edges, labels, exit_code=2).stderr


@pytest.mark.parametrize("value, exit_code", [("True", 2), ("1.0", 2), ("01", 2), ("yes", 2), ("0", 2),
                                              ("2027-01-09", 0)])
def test_start_in_a_directory_name_is_never_ignored(dfamin, edges, tmp_path, value, exit_code):
    labels = write_text(tmp_path / f"start={value}/part-0.csv", LABELS)
    message = dfamin.run("info", edges, labels, exit_code=exit_code).stderr
    assert ("directory name" in message) == (exit_code > 0)


@pytest.mark.parametrize("dialect, columns", [
    (None, "1 2 3 3"), (None, "1 2 3"), ("openfst", "1 2 3 3 0"), ("openfst-acceptor", "1 2 3 0"),
    ("foma", "1 2 b 0.0"), ("foma", "1 2 b b 0.0"), ("hfst", "1 2 3 0.0"), ("hfst", "1 2 0 0 0"),
])
def test_empty_att_column_is_refused(dfamin, tmp_path, dialect, columns):
    fields = columns.split()
    for index in range(len(fields) - (fields[-1] in ["0", "0.0"])):
        arc = "\t".join([*fields[:index], "", *fields[index + 1:]])
        path = write_text(tmp_path / "input.att", f"{arc}\n2\n")
        assert "line " in dfamin.run("info", path, *make_dialect_option(dialect), exit_code=2).stderr


@pytest.mark.parametrize("text, dialect", [
    ("0 1 a a\n1 0    \n", None), ("0 1 a a\n1 0  \n", "foma"), ("0 1 a 0\n1 2  0\n", "openfst-acceptor"),
])
def test_empty_symbol_between_spaces_is_refused(dfamin, tmp_path, text, dialect):
    path = write_text(tmp_path / "input.att", text)
    assert "symbol is empty" in dfamin.run("info", path, *make_dialect_option(dialect), exit_code=2).stderr


def test_weight_does_not_become_a_symbol(dfamin, tmp_path):
    path = write_text(tmp_path / "input.att", "0 1 a 0.0\n1 2  0.0\n2\n")
    assert "symbol is empty" in dfamin.run("info", path, "--att-dialect", "foma", exit_code=2).stderr
    for name in [" ", "a a", "a "]:
        write_text(path, f"0\t1\t{name}\t0.0\n1\t0.0\n")
        text = dfamin.run("minimize", path, "--att-dialect", "foma", "-o", "-").stdout
        assert text == f"0\t1\t{name}\t{name}\n1\n"


@pytest.mark.parametrize("dialect, target", [(None, 1), ("foma", 1), ("hfst", 1), ("openfst", 2)])
def test_wildcard_matches_the_other_names_of_a_table(load_files, tmp_path, dialect, target):
    path = write_text(tmp_path / "input.att", f"0 0 a\n0 1 {WILDCARD}\n1\n")
    table = write_text(tmp_path / "shared.syms", f"a 1\n{WILDCARD} 2\nb 3\n@U.CASE.NOM@ 4\n")
    rows, _ = load_files(path, "--symbol-table", table, *make_dialect_option(dialect))
    assert rows[0] == (0, 0, 1, target, 2)


def test_verify_applies_the_wildcard_of_the_output(dfamin, tmp_path):
    output = write_text(tmp_path / "output.att", f"0 1 {WILDCARD}\n1\n")
    path = write_text(tmp_path / "input.att", f"0 1 {WILDCARD}\n0 2 b\n1\n")
    assert dfamin.run_json("verify", "--input", path, "--output", output, exit_code=1)["word_names"] == ["b"]
    write_text(path, f"0 1 {WILDCARD}\n0 1 b\n1\n")
    assert dfamin.run_json("verify", "--input", path, "--output", output)["verified"]


@pytest.mark.parametrize("dialect", DIALECTS)
@pytest.mark.parametrize("has_names", [False, True])
@pytest.mark.parametrize("rows", [
    [(0, 1, 2, 0), (1, 2, 2, 1), (0, 2, 2, 2)], [(7, 1, 0, 0), (0, 1, 1, 1)], [(1, 0, 0, 1), (0, 1, 1, 1)],
    [(0, 0, 0, 0)],
])
def test_conversion_keeps_the_alphabet(dfamin, load_files, tmp_path, dialect, has_names, rows):
    if has_names:
        write_text(tmp_path / "input.dfa.syms", "a 1\nb 2\nc 3\n")
    options = make_dialect_option(dialect)
    dfamin.run("convert", write_table(tmp_path / "input.dfa", rows), "-o", tmp_path / "text.att", *options)
    assert load_files(tmp_path / "text.att", *options) == (rows, 0)


@pytest.mark.parametrize("names", [[f"word{index}" for index in range(2500)], ["&" * 9000], ["€" * 9000]])
def test_dot_label_fits_the_limit_of_graphviz(dfamin, tmp_path, names):
    path = write_text(tmp_path / "input.att", "".join(f"0 1 {name}\n" for name in names))
    dfamin.run("convert", path, "-o", tmp_path / "out.dot")
    labels = re.findall('label="(.*)"', (tmp_path / "out.dot").read_text())
    assert max(len(label.encode()) for label in labels) < 16384 and f"({len(names)} symbols)" in labels[0]


def test_options_are_decimal(dfamin, tmp_path):
    path = tmp_path / "007"
    report = dfamin.run_json("generate", "random", "--states", "0100", "--symbols=09", "-o", path)
    assert (report["state_count"], report["symbol_count"]) == (100, 9)
    assert "1001" in dfamin.run("estimate", path, "--nodes", "01001", "--memory-mib", 999, exit_code=2).stderr
    dfamin.run("generate", "random", "--states", 100, "--seed", "", "-o", path, exit_code=2)


def test_arguments_are_literal(dfamin, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_table(tmp_path / "a.dfa", [(0, 0)])
    for name in ["[a.dfa]", "[]", "[a,b]"]:
        write_table(tmp_path / name, ROWS)
        assert dfamin.run_json("info", name)["state_count"] == 3
        assert dfamin.run_json("verify", f"--input={name}", "--output", name)["minimal_state_count"] == 3
    dfamin.run("minimize", "a.dfa", "-o", "out.dfa", "--state-map", "", exit_code=2)


def test_unreachable_state_is_reported_before_a_redundant_one(dfamin, tmp_path):
    options = ["--input", write_table(tmp_path / "input.dfa", [(1, 0)]),
               "--output", write_table(tmp_path / "output.dfa", [(1, 1), (1, 0), (1, 0)])]
    assert dfamin.run_json("verify", *options, exit_code=1)["failed_check"] == "reachability"
