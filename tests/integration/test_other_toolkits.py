"""Exchanges AT&T text with OpenFst and foma, and compares results with theirs."""

import random
import re

import pytest
from local_cluster import run_program
from small_automata import write_text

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
