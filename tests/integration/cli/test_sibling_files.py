"""A result never takes or replaces the companion of another file."""

from pathlib import Path

import pytest
from support.local_cluster import run_program
from support.small_automata import write_text


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_text(Path("ab.att"), "0 1 a\n1 2 b\n2\n")
    write_text(Path("xy.att"), "0 1 y\n1 2 x\n1\n2\n")
    write_text(Path("numbers.att"), "0 1 2\n1 2 1\n2\n")


@pytest.mark.parametrize("order", [1, -1], ids=["newer", "older"])
def test_result_without_names_takes_none_from_a_deleted_sibling(dfamin, order):
    for source, output in [("ab.att", "out.dfa"), ("numbers.att", "out.dfa.zst")][::order]:
        dfamin.run("minimize", source, "-o", output)
    Path("out.dfa").unlink()
    dfamin.run("convert", "out.dfa.zst", "-o", "read.dfa")
    assert not Path("read.dfa.syms").exists()


@pytest.mark.parametrize(("deleted", "kept"), [("out.dfa", "out.dfa.zst"), ("out.dfa.zst", "out.dfa")])
def test_repeated_command_keeps_the_names_of_a_compressed_copy(dfamin, deleted, kept):
    dfamin.run("minimize", "ab.att", "-o", "out.dfa")
    run_program("zstd", "-q", "out.dfa")
    dfamin.run("minimize", "ab.att", "-o", "out.dfa")
    Path(deleted).unlink()
    dfamin.run("convert", kept, "-o", "read.att")
    dfamin.run("verify", "--input", "ab.att", "--output", "read.att")


def test_named_copy_of_a_removed_source_is_read_without_the_record(dfamin):
    dfamin.run("minimize", "numbers.att", "-o", "out.dfa")
    table = write_text(Path("names"), "a 1\nb 2\n")
    dfamin.run("convert", "out.dfa", "--symbol-table", table, "-o", "out.dfa.zst")
    Path("out.dfa").unlink()  # `zstd -f --rm out.dfa` would leave the same content, which has no names.
    assert "out.dfa.dfamin-siblings" in dfamin.run("info", "out.dfa.zst", exit_code=2).stderr
    Path("out.dfa.dfamin-siblings").unlink()
    dfamin.run("convert", "out.dfa.zst", "-o", "read.att")
    assert "a" in Path("read.att").read_text()


def test_unreadable_sibling_blocks_no_output(dfamin):
    Path("out.dfa.gz").touch()
    dfamin.run("minimize", "ab.att", "-o", "out.dfa")
    assert Path("out.dfa.syms").exists()


def test_labels_do_not_replace_an_edge_list(dfamin):
    dfamin.run("convert", "ab.att", "-o", "rules.labels.csv")
    dfamin.run("convert", "xy.att", "-o", "rules.csv", exit_code=2)
    assert Path("rules.labels.csv").read_text().startswith("source")


def test_output_does_not_replace_the_only_names_of_its_input(dfamin):
    dfamin.run("convert", "numbers.att", "-o", "numbers.att.zst")
    for _ in range(2):
        dfamin.run("minimize", "numbers.att", "-o", "numbers.att")
    table = write_text(Path("numbers.att.syms"), "tcp 1\nudp 2\n")
    Path("link.att").symlink_to("numbers.att")
    for name in ("numbers.att", "link.att"):
        dfamin.run("minimize", name, "-o", name, exit_code=2)
    assert "tcp" in table.read_text()
