"""AT&T text keeps the symbol numbers and names that it was written with."""

from pathlib import Path

import pytest
from support.small_automata import write_text


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize("dialect", [None, "openfst", "openfst-acceptor", "foma", "hfst"])
@pytest.mark.parametrize("names", [
    ["2", "1"], ["7", "5"], ["1", "0"], ["tcp", "udp", "icmp", "arp"], ["b", None, "a"], ["z", "@_SPACE_@"],
    ["a", None, "b"],
])
def test_round_trip_through_att_text_keeps_the_symbol_numbers(dfamin, names, dialect):
    options = ["--att-dialect", dialect] if dialect else []
    arcs = "".join(f"{state} {state + 1} {state + 1}\n" for state, name in enumerate(names) if name)
    dfamin.run("convert", write_text(Path("numbers.att"), f"{arcs}{len(names)}\n"), "-o", "input.dfa")
    table = "".join(f"{name} {number}\n" for number, name in enumerate(names, 1) if name)
    write_text(Path("input.dfa.syms"), table)
    paths = ["input.dfa", "first.dfa", "text.att", "text.att", "text.att.zst", "last.dfa"]
    for source, target in zip(paths, paths[1:]):
        dfamin.run("convert", source, "-o", target, *options)
    for extension in ["dfa", "dfa.syms"]:
        assert Path(f"last.{extension}").read_bytes() == Path(f"first.{extension}").read_bytes()


@pytest.mark.parametrize("table", ["b 1\n", "c 1\nb 2\na 3\n", "x 1\ny 2\n", "invalid\n",
                                   "a 97\nb 98\n"])
def test_table_with_other_symbols_is_not_used(dfamin, table):
    path = write_text(Path("rules.att"), "0 1 a\n1 2 b\n2\n")
    expected = dfamin.run_json("info", path)
    write_text(Path("rules.att.syms"), table)
    assert dfamin.run_json("info", path) == expected


@pytest.mark.parametrize("output", ["out.dfa", "out.csv"])
def test_literal_escape_of_foma_is_not_left_to_a_table(dfamin, output):
    path = write_text(Path("rules.att"), "0\t1\t@_SPACE_@\t@_SPACE_@\n1\n")
    assert "literal" in dfamin.run("convert", path, "--att-dialect", "foma", "-o", output, exit_code=2).stderr


@pytest.mark.parametrize("name", ["@_SPACE_@", "@_TAB_@", "@_COLON_@"])
def test_foma_job_with_a_literal_escape_accepts_its_own_table(cluster, job_name, name):
    text = f"0\t1\t{name}\t{name}\n1\n"
    cluster.run("submit", job_name, write_text(Path("rules.att"), text), "--att-dialect", "foma", "--wait")
    arguments = ["download", job_name, "-o", "-", "--att-dialect", "foma", "--symbol-table"]
    assert cluster.run(*arguments, f"{job_name}.syms").stdout == text
    cluster.run(*arguments, write_text(Path("other.syms"), "a 1\n"), exit_code=2)


def test_symbol_table_keeps_the_literal_escape_of_a_foma_file(dfamin, tmp_path):
    text = "0\t1\t@_SPACE_@\t@_SPACE_@\n1\n"
    path, table = write_text(tmp_path / "rule.att", text), write_text(tmp_path / "t.syms", "@_SPACE_@\t1\n")
    arguments = ["minimize", path, "--att-dialect", "foma", "--symbol-table", table, "-o", "-"]
    assert dfamin.run(*arguments).stdout == text
    write_text(path, text + "1\t0\t \t \n")
    assert "differ in foma" in dfamin.run(*arguments, exit_code=2).stderr


@pytest.mark.parametrize("character, escape", [(" ", "@_SPACE_@"), ("a b", "a@_SPACE_@b")])
def test_verify_tells_a_literal_escape_of_foma_from_its_character(dfamin, character, escape):
    options = ["--att-dialect", "foma"]
    for path, name in [("character.att", character), ("escape.att", escape)]:
        write_text(Path(path), f"0\t1\t{name}\t{name}\n1\n")
    dfamin.run("minimize", "character.att", "-o", "character.dfa", *options)
    for source in ["character.att", "character.dfa", "escape.att"]:
        for result in ["character.att", "character.dfa", "escape.att"]:
            is_equal = Path(source).stem == Path(result).stem
            process = dfamin.run("verify", "--input", source, "--output", result, *options,
                                 exit_code=0 if is_equal else 1)
            assert ("symbol_names" in process.stdout) != is_equal


def test_round_trip_through_att_text_keeps_the_gaps_of_a_sorted_table(dfamin):
    path, table = write_text(Path("rule.att"), "0 1 a\n1 2 b\n2\n"), write_text(Path("names"), "a 1\nb 3\n")
    dfamin.run("convert", path, "--symbol-table", table, "-o", "first.dfa")
    dfamin.run("convert", "first.dfa", "-o", "text.att")
    dfamin.run("convert", "text.att", "-o", "last.dfa")
    assert Path("last.dfa").read_bytes() == Path("first.dfa").read_bytes()
