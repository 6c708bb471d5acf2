"""Labels and symbol names follow the content of a result, whatever its siblings and file times."""

import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.file_calls import list_output_calls, read_as_att, trace_command
from support.small_automata import write_text

# Equal shapes, so that every mixture would be valid. Only "ab" and "ac" have equal edges.
TEXTS = {
    "ab": "0\t1\ta\ta\n1\t2\tb\tb\n2\n",
    "ac": "0\t1\ta\ta\n1\t2\tc\tc\n2\n",
    "xy": "0\t1\ty\ty\n1\t2\tx\tx\n1\n2\n",
    "numbers": "0\t1\t2\t2\n0\n1\t2\t2\t2\n2\n",
}


@pytest.fixture(autouse=True)
def input_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name, text in TEXTS.items():
        write_text(Path(f"{name}.att"), text)
    Path("results").mkdir()


def run_shell(command):
    subprocess.check_call(command, shell=True)


@pytest.mark.parametrize("command", [
    "chmod g+w results/*", "touch results/*", "mv results old && mkdir results && cp old/* results",
    "gzip results/*.dfamin-siblings",
])
@pytest.mark.parametrize("option", ["--rm", "--keep"])
@pytest.mark.parametrize("order", [1, -1], ids=["newer", "older"])
@pytest.mark.parametrize("path", ["results/out.dfa", "results/out.csv"])
def test_result_that_was_decompressed_onto_another_keeps_its_companions(dfamin, path, order, option, command):
    for source, output in [("ab.att", path), ("xy.att", f"{path}.zst")][::order]:
        dfamin.run("convert", source, "-o", output)
    assert read_as_att(dfamin, path) == TEXTS["ab"]
    run_shell(f"zstd -qdf {option} {path}.zst && {command}")
    assert read_as_att(dfamin, path) == TEXTS["xy"]


@pytest.mark.parametrize("seed", range(12))
def test_random_writes_compressions_and_removals(dfamin, seed):
    generator, plain, contents = random.Random(seed), ["out.dfa", "out.csv"][seed % 2], {}
    for _ in range(40):
        action = generator.random()
        if action < 0.45 or not contents:
            path = plain + generator.choice(["", ".zst"])
            contents[path] = generator.choice(["ab", "xy", "numbers"])
            dfamin.run("convert", f"{contents[path]}.att", "-o", path)
        elif action < 0.9:
            source = generator.choice(sorted(contents))
            target = plain + generator.choice([".gz", ".zst"]) if source == plain else plain
            program = "gzip" if ".gz" in source + target else "zstd"
            run_shell(f"{program} -qkf{'d' * (target == plain)} {source}")
            contents[target] = contents[source]
            if generator.random() < 0.6:
                Path(source).unlink()
        else:
            Path(generator.choice(sorted(contents))).unlink()
        contents = {path: name for path, name in contents.items() if Path(path).exists()}
        for path, name in contents.items():
            process = dfamin.run("convert", path, "--att-dialect", "openfst", "-o", "-", exit_code=None)
            # Unlike a table, a label file is replaced even if a sibling has no other.
            assert process.stdout == TEXTS[name] or (process.returncode == 2 and "label" in process.stderr)


@pytest.mark.parametrize("command", ["gzip -f out.dfa", "gzip -kf out.dfa"])
def test_equal_rows_with_other_names_are_refused_until_one_table_remains(dfamin, command):
    for name in ["ab", "ac"]:
        dfamin.run("convert", f"{name}.att", "-o", "out.dfa")
        run_shell(command)
    assert "ambiguous" in dfamin.run("info", "out.dfa.gz", exit_code=2).stderr
    Path("out.dfa.gz.syms").unlink()
    assert read_as_att(dfamin, "out.dfa.gz") == TEXTS["ac"]


def test_later_output_does_not_resolve_an_ambiguity(dfamin):
    for name in ["ab", "ac"]:
        dfamin.run("convert", f"{name}.att", "-o", "out.dfa")
        run_shell("gzip -f out.dfa")
    for name in ["xy", "ab", "numbers"]:
        dfamin.run("convert", f"{name}.att", "-o", "out.dfa")
        assert read_as_att(dfamin, "out.dfa") == TEXTS[name]
        dfamin.run("info", "out.dfa.gz", exit_code=2)


@pytest.mark.parametrize("option", ["-f", "-kf"])
def test_equal_edges_that_are_compressed_with_their_labels_keep_them(dfamin, option):
    for text in [TEXTS["ab"], TEXTS["ab"].replace("b\n2", "b\n1\n2"), TEXTS["ab"]]:
        dfamin.run("convert", write_text(Path("new.att"), text), "-o", "out.csv")
        run_shell(f"gzip {option} out.csv out.labels.csv")
        assert read_as_att(dfamin, "out.csv.gz") == text


@pytest.mark.parametrize("sibling", ["ab", "xy"])
def test_edits_count_unless_the_owner_is_ambiguous(dfamin, sibling):
    dfamin.run("convert", "ab.att", "-o", "out.csv")
    dfamin.run("convert", f"{sibling}.att", "-o", "out.csv.zst")
    assert Path("out.csv.dfamin-siblings").exists() == (sibling != "ab")
    run_shell("sed -i.old s/^b/c/ out.csv.syms && sed -i.old s/^0,0/0,1/ out.labels.csv")
    assert read_as_att(dfamin, "out.csv") == TEXTS["ac"].replace("a\n", "a\n0\n")
    for name in ["out.csv.syms", "out.labels.csv"]:
        Path(f"{name}.old").rename(name)
    run_shell("sed -i s/^0,0,1/0,0,2/ out.csv")
    if sibling != "ab":
        assert "out.csv.dfamin-siblings" in dfamin.run("info", "out.csv", exit_code=2).stderr
        Path("out.csv.dfamin-siblings").unlink()
    assert read_as_att(dfamin, "out.csv") == TEXTS["ab"].replace("0\t1", "0\t2")
    assert read_as_att(dfamin, "out.csv.zst") == TEXTS[sibling]


def test_record_is_no_input_and_is_removed_when_unused(dfamin):
    dfamin.run("convert", "ab.att", "-o", "results/out.dfa.zst")
    dfamin.run("convert", "numbers.att", "-o", "results/out.dfa")
    Path("results/out.dfa.zst").unlink()
    assert read_as_att(dfamin, "results") == TEXTS["numbers"]
    dfamin.run("convert", "numbers.att", "-o", "results/out.dfa")
    assert [path.name for path in Path("results").iterdir()] == ["out.dfa"]


def test_concurrent_writers_of_siblings_keep_both_results(dfamin):
    with ThreadPoolExecutor() as executor:
        for names in [("ab", "xy"), ("xy", "numbers"), ("numbers", "ab")] * 10:
            outputs = dict(zip(["out.csv", "out.csv.zst"], names))
            list(executor.map(lambda path: dfamin.run("convert", f"{outputs[path]}.att", "-o", path),
                              outputs))
            assert [read_as_att(dfamin, path) for path in outputs] == [TEXTS[name] for name in names]


@pytest.mark.parametrize("sibling", ["ab", "numbers"])
def test_killed_writer_keeps_the_names_of_a_sibling(dfamin, sibling):
    dfamin.run("convert", f"{sibling}.att", "-o", "results/out.dfa")
    run_shell("gzip results/out.dfa && cp -r results old")
    arguments = ["convert", "xy.att", "-o", "results/out.dfa", "--threads", "1"]
    lines = trace_command(arguments)[1]
    calls = [call for call in list_output_calls(lines) if call[0] in ("rename", "fsync")]
    assert len(calls) > 5
    for name, ordinal in calls:
        shutil.rmtree("results")
        shutil.copytree("old", "results")
        assert trace_command(arguments, "-e", f"inject={name}:signal=KILL:when={ordinal}")[0] < 0
        process = dfamin.run("convert", "results/out.dfa.gz", "--att-dialect", "openfst", "-o", "-",
                             exit_code=None)
        assert process.stdout in ("", TEXTS[sibling])
        dfamin.run(*arguments)
        assert read_as_att(dfamin, "results/out.dfa.gz") == TEXTS[sibling]
        assert read_as_att(dfamin, "results/out.dfa") == TEXTS["xy"]


def test_killed_writer_keeps_the_symbol_numbers_of_a_sibling_in_att_text(dfamin):
    table = write_text(Path("order.syms"), "<eps> 0\nb 1\na 2\n")
    dfamin.run("convert", "ab.att", "--symbol-table", table, "-o", "results/out.att.zst")
    expected_digest = dfamin.run_json("info", "results/out.att.zst")["digest"]
    shutil.copytree("results", "old")
    arguments = ["convert", "xy.att", "-o", "results/out.att", "--threads", "1"]
    calls = list_output_calls(trace_command(arguments)[1])
    ordinals = [ordinal for name, ordinal in calls if name == "rename"]
    assert len(ordinals) > 2
    for ordinal in ordinals:
        shutil.rmtree("results")
        shutil.copytree("old", "results")
        assert trace_command(arguments, "-e", f"inject=rename:signal=KILL:when={ordinal}")[0] < 0
        process = dfamin.run("info", "results/out.att.zst", exit_code=None)
        assert process.returncode == 2 or expected_digest in process.stdout


def test_result_that_is_decompressed_onto_equal_rows_does_not_take_their_names(dfamin, tmp_path):
    for name, output in [("a", "out.dfa"), ("b", "out.dfa.zst")]:
        text = f"0\t1\t{name}\t{name}\n1\n"
        dfamin.run("minimize", write_text(tmp_path / "rules.att", text), "-o", tmp_path / output)
    subprocess.check_call(["zstd", "-qdf", tmp_path / "out.dfa.zst"])
    assert "ambiguous" in dfamin.run("convert", tmp_path / "out.dfa", "-o", "-", exit_code=2).stderr


@pytest.mark.parametrize("name, command", [("xy", "zstd -qdf out.dfa.zst"), ("ac", "rm out.dfa.zst")])
def test_edited_table_is_never_passed_over_for_that_of_a_sibling(dfamin, name, command):
    dfamin.run("convert", f"{name}.att", "-o", "out.dfa")
    dfamin.run("convert", "ab.att", "-o", "out.dfa.zst")
    run_shell(f"{command}; sed s/^b/d/ out.dfa.zst.syms > out.dfa.syms")
    assert "ambiguous" in dfamin.run("convert", "out.dfa", "-o", "-", exit_code=2).stderr
    run_shell("rm -f out.dfa.*siblings out.dfa.zst*")
    assert read_as_att(dfamin, "out.dfa") == TEXTS["ab"].replace("b", "d")
