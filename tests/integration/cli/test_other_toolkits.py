"""Exchanges AT&T text with OpenFst, foma and HFST, and compares results with theirs."""

import random
import re

import pytest
from support.local_cluster import run_program
from support.small_automata import write_text

AUTOMATA_PER_SEED = 30


def compile_fst(path, *options):
    run_program("fstcompile", *options, path, path.with_suffix(".fst"))
    return path.with_suffix(".fst")


def count_fst_states(path):
    return int(re.search(r"# of states +(\d+)", run_program("fstinfo", path))[1])


def run_foma(*commands):
    return run_program("foma", *[argument for command in commands for argument in ["-e", command]], "-s")


def generate_acceptor(generator):
    """Returns the text of a partial acceptor in which each state has several equivalent copies."""
    class_count, copy_count = generator.randint(1, 40), generator.randint(1, 4)
    symbols, density = range(1, generator.randint(2, 6)), generator.choice([0.5, 0.8, 1])
    lines = []
    for state_class in range(class_count):
        targets = {symbol: generator.randrange(class_count) for symbol in symbols
                   if state_class == 0 or generator.random() < density}
        is_final = generator.random() < 0.3
        for state in range(state_class, class_count * copy_count, class_count):
            lines += [f"{state} {target + class_count * generator.randrange(copy_count)} {symbol} {symbol}"
                      for symbol, target in targets.items()]
            lines += [str(state)] if is_final else []
    return "\n".join(lines) + "\n"


@pytest.mark.parametrize("seed", range(10))
def test_minimize_agrees_with_fstminimize(dfamin, tmp_path, seed):
    generator = random.Random(seed)
    output, expected = tmp_path / "output.att", tmp_path / "expected.fst"
    for _ in range(AUTOMATA_PER_SEED):
        path = write_text(tmp_path / "input.att", generate_acceptor(generator))
        report = dfamin.run_json("minimize", path, "-o", output)
        run_program("fstminimize", compile_fst(path), expected)
        assert report["trimmed_state_count"] == count_fst_states(expected)
        run_program("fstequivalent", compile_fst(output), expected)


@pytest.mark.parametrize("extension", ["att", "dfa", "csv"])
def test_round_trip_agrees_with_fstequivalent(dfamin, tmp_path, extension):
    original = compile_fst(write_text(tmp_path / "original.att", generate_acceptor(random.Random(extension))))
    printed = write_text(tmp_path / "printed.att", run_program("fstprint", original))
    dfamin.run("convert", printed, "-o", tmp_path / f"converted.{extension}")
    dfamin.run("convert", tmp_path / f"converted.{extension}", "-o", tmp_path / "restored.att")
    run_program("fstequivalent", original, compile_fst(tmp_path / "restored.att"))


def test_labels_survive_fstminimize(dfamin, tmp_path):
    table, text, minimal = tmp_path / "input.dfa", tmp_path / "input.att", tmp_path / "minimal.fst"
    generated = dfamin.run_json("generate", "ids", "--states", 3000, "--reduction", 2, "-o", table)
    dfamin.run("convert", table, "-o", text)
    options = [f"--isymbols={text}.syms", f"--osymbols={text}.syms"]
    run_program("fstminimize", compile_fst(text, *options), minimal)
    output = write_text(tmp_path / "output.att", run_program("fstprint", *options, minimal))

    assert "<label:" in output.read_text()
    report = dfamin.run_json("verify", "--input", table, "--output", output, "--att-dialect", "openfst")
    assert report["minimal_state_count"] == generated["minimal_state_count"]


@pytest.mark.parametrize("expression, options", [
    ("[a|b]* a [a|b]^3", []),
    ('{hello} " " ["+Noun"|é|%0]', []),
    ("?* a \\b", []),
    ('"a b" " c" " "', ["--att-dialect", "foma"]),
    ("[%0|1]* 1 %0", ["--att-dialect", "foma"]),
    ("0", []),
])
def test_foma_reads_result_of_its_own_file(dfamin, tmp_path, expression, options):
    path, output = tmp_path / "input.att", tmp_path / "output.att"
    summary = run_foma(f"regex {expression};", f"write att {path}")
    report = dfamin.run_json("minimize", path, "-o", output, *options)
    assert report["trimmed_state_count"] == int(re.search(r"(\d+) states?,", summary)[1])
    comparison = run_foma(f"read att {output}", "minimize net", f"read att {path}", "test equivalent")
    assert "1 (1 = TRUE" in comparison


def list_hfst_words(path):
    run_program("hfst-txt2fst", path, "-o", path.with_suffix(".hfst"))
    return sorted(run_program("hfst-fst2strings", path.with_suffix(".hfst")).splitlines())


@pytest.mark.parametrize("space", [" ", "@_SPACE_@"])
def test_hfst_lists_the_finite_language_of_a_result(dfamin, tmp_path, space):
    text = f"0\t1\tx\tx\n1\t2\t{space}\t{space}\n1\t3\t:\t:\n0 4 y y\n2\n3\n"
    path = write_text(tmp_path / "input.att", text)
    dfamin.run("minimize", path, "--att-dialect", "hfst", "-o", tmp_path / "output.att")
    assert list_hfst_words(tmp_path / "output.att") == ["x ", "x:"]


def test_space_passes_from_hfst_to_foma_and_openfst(dfamin, tmp_path):
    stored, output = tmp_path / "stored.dfa", tmp_path / "output.att"
    path = write_text(tmp_path / "input.att", "0 1 x x\n1 2 @_SPACE_@ @_SPACE_@\n2 3 y y\n3\n")
    dfamin.run("minimize", path, "--att-dialect", "hfst", "-o", stored)
    dfamin.run("convert", stored, "--att-dialect", "foma", "-o", output)
    assert run_foma(f"read att {output}", "print words").endswith("\nx y\n")
    dfamin.run("convert", output, "--att-dialect", "openfst", "-o", output)
    options = [f"--isymbols={output}.syms", f"--osymbols={output}.syms"]
    assert count_fst_states(compile_fst(output, *options)) == 4


def test_wildcard_still_excludes_a_symbol_that_leads_only_to_the_dead_state(dfamin, tmp_path):
    path = write_text(tmp_path / "input.att", "0 1 @_IDENTITY_SYMBOL_@\n0 2 b\n1\n")
    output = tmp_path / "output.att"
    dfamin.run("minimize", path, "-o", output)
    assert run_foma(f"read att {output}", "apply up a", "apply up b").splitlines()[-2:] == ["a", "???"]
    dfamin.run("verify", "--input", path, "--output", output)


@pytest.mark.parametrize("table", [
    "<eps> 0\nx 120\ny 121\n",
    "x 7\ny 2000000000\n",
    "<eps>\t\t0 \n x \t+1\ny 02\nx 3\n",
    "<eps> 0\nx 1\ny 1\n",
    "none 0\n<eps> 1\nx 2\ny 3\n",
    "".join(f"word{number} {number}\n" for number in range(5000)) + "y 5000\nx 5001\n",
], ids=["gaps", "sparse", "repeated_name", "repeated_number", "other_epsilon", "large"])
def test_result_compiles_with_the_table_of_its_input(dfamin, tmp_path, table):
    table_path, output = write_text(tmp_path / "words.syms", table), tmp_path / "output.att"
    path = write_text(tmp_path / "input.att", "0 1 x x\n1 2 y y\n2 3 y y\n2\n3\n")
    dfamin.run("minimize", path, "--symbol-table", table_path, "-o", output)
    options = [f"--isymbols={table_path}", f"--osymbols={table_path}"]
    run_program("fstequivalent", compile_fst(path, *options), compile_fst(output, *options))
    dfamin.run("verify", "--input", path, "--output", output, "--symbol-table", table_path)


def test_code_points_survive_as_numbers(dfamin, tmp_path):
    path = write_text(tmp_path / "input.att", "2 0 26085 26085\n0 1 97 97\n1 0 26085 26085\n1\n")
    dfamin.run("minimize", path, "--att-dialect", "openfst", "-o", tmp_path / "output.att")
    run_program("fstequivalent", compile_fst(path), compile_fst(tmp_path / "output.att"))


def test_binaries_of_toolkits_are_named(dfamin, tmp_path):
    path = write_text(tmp_path / "input.att", "0\t1\t1\t1\n1\n")
    run_program("hfst-txt2fst", path, "-o", tmp_path / "input.hfst")
    run_foma(f"read att {path}", f"save stack {tmp_path / 'input.foma'}")
    for binary, remedy in [(compile_fst(path), "fstprint"), (tmp_path / "input.hfst", "hfst-fst2txt"),
                           (tmp_path / "input.foma", "write att")]:
        assert remedy in dfamin.run("info", binary, exit_code=2).stderr
