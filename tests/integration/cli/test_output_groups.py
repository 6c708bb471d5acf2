"""An output and its companions are replaced as one unit, and names stay with their automaton."""

import gzip
import itertools
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.file_calls import list_output_calls, read_as_att, trace_command
from support.small_automata import EDGES, LABELS, write_text

# Equal sizes, so that every mixture of their files would be a valid automaton.
TEXTS = {
    "ab": "0\t1\ta\ta\n1\t1\tb\tb\n1\n",
    "xy": "0\t2\ty\ty\n0\n2\t0\tx\tx\n",
    "numbers": "0\t1\t2\t2\n1\t1\t1\t1\n1\n",
}
AB = TEXTS["ab"]


@pytest.fixture(autouse=True)
def input_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name, text in TEXTS.items():
        write_text(tmp_path / f"{name}.att", text)
    Path("results").mkdir()


def compress_in_place(*names):
    for path in map(Path, names):
        Path(f"{path}.gz").write_bytes(gzip.compress(path.read_bytes()))
        path.unlink()


def read_visible_files():
    return {path.name: path.read_bytes() for path in Path("results").glob("[!.]*")}


@pytest.mark.parametrize("fault", ["error=EIO:when={}", "error=ENOSPC:when={}+", "signal=KILL:when={}"])
@pytest.mark.parametrize("extension, old_input, new_input", [
    ("csv", "ab", "xy"), ("att", "ab", "xy"), ("dfa", "xy", "numbers"), ("dfa", "numbers", "xy"),
])
def test_fault_in_any_call_leaves_no_mixture(dfamin, extension, old_input, new_input, fault):
    main_name = f"out.{extension}"
    options = ["-o", f"results/{main_name}", "--state-map", "results/out.map", "--threads", "1"]
    arguments = ["minimize", f"{new_input}.att", *options]
    dfamin.run("minimize", f"{old_input}.att", *options)
    old_files = read_visible_files()
    shutil.copytree("results", "old")
    calls = list_output_calls(trace_command(arguments)[1])
    new_files = read_visible_files()
    assert old_files["out.map"] != new_files["out.map"] and ("rename", 2) in calls
    is_transient = fault.startswith("error=EIO")
    for name, ordinal in calls:
        if name in ["newfstatat", "readlink"] and not is_transient:
            continue
        shutil.rmtree("results")
        shutil.copytree("old", "results")
        exit_code = trace_command(arguments, "-e", f"inject={name}:{fault.format(ordinal)}")[0]
        files = read_visible_files()
        expected = new_files if exit_code == 0 or files[main_name] == new_files[main_name] else old_files
        if exit_code == 0 or is_transient:
            assert files == expected, (name, ordinal)
            continue
        invalid_names = {file_name for file_name, content in files.items() if content.startswith(b"INVALID")}
        files.setdefault("out.map", expected["out.map"])
        for file_name in {*files, *expected} - invalid_names:
            assert files.get(file_name) == expected.get(file_name), (name, ordinal)
        if invalid_names and extension != "att":
            assert "interrupted" in dfamin.run("info", f"results/{main_name}", exit_code=2).stderr
        dfamin.run(*arguments)
        assert read_visible_files() == new_files


@pytest.mark.parametrize("fault", ["error=EIO:when={}+", "signal=KILL:when={}"])
@pytest.mark.parametrize("command", ["minimize", "convert"])
@pytest.mark.parametrize("path", ["results/out.csv", "results/out.att"])
def test_interrupted_command_that_works_in_place_can_be_repeated(dfamin, path, command, fault):
    arguments = [command, path, "-o", path]
    for ordinal in itertools.count(1):
        dfamin.run("generate", "random", "--states", 100, "--reduction", 2, "-o", path)
        expected = dfamin.run_json(command, path, "-o", "expected.dfa")["digest"]
        if trace_command(arguments, "-e", f"inject=rename:{fault.format(ordinal)}")[0] == 0:
            break
        assert dfamin.run_json(*arguments)["digest"] == expected
    assert ordinal == 5


def test_placeholder_of_a_replaced_file_is_repaired_only_by_the_user(dfamin):
    arguments = ["minimize", "out.csv", "-o", "out.csv"]
    dfamin.run("convert", "ab.att", "-o", "out.csv")
    assert trace_command(arguments, "-e", "inject=rename:signal=KILL:when=3")[0] < 0
    Path(shutil.copy("out.csv", "copy.csv")).rename("out.csv")
    message = dfamin.run(*arguments, exit_code=2).stderr
    Path(re.findall(r"otherwise rename (\S+)", message)[0]).rename("out.labels.csv")
    assert read_as_att(dfamin, "out.csv") == AB


@pytest.mark.parametrize("new_input", ["xy", "numbers"])
def test_each_change_of_a_name_is_durable_before_the_next(dfamin, new_input):
    options = ["-o", "results/out.csv", "--state-map", "results/out.map"]
    dfamin.run("minimize", "ab.att", *options)
    lines = trace_command(["minimize", f"{new_input}.att", *options])[1]
    pattern = r"(rename|unlink)\(.*results/out|fsync\(\d+<[^>]*/results>"
    is_sync = [line.startswith("fsync") for line in lines if re.match(pattern, line)]
    assert is_sync == [False, True] * 7


def test_concurrent_writers_and_a_reader_see_no_mixture(dfamin):
    def write_output(name):
        for _ in range(30):
            dfamin.run("minimize", f"{name}.att", "-o", "results/out.csv")

    expected = {""}
    for name in TEXTS:
        dfamin.run("minimize", f"{name}.att", "-o", "results/out.csv")
        expected.add(read_as_att(dfamin, "results"))
    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(write_output, name) for name in TEXTS]
        while not all(writer.done() for writer in writers):
            arguments = ["convert", "results/out.csv", "--att-dialect", "openfst", "-o", "-"]
            assert dfamin.run(*arguments, exit_code=None).stdout in expected
    for writer in writers:
        writer.result()
    assert read_as_att(dfamin, "results") in expected and not list(Path("results").glob(".*"))


@pytest.mark.parametrize("extension", ["dfa", "csv"])
def test_companions_are_beside_the_target_of_a_link(dfamin, extension):
    link, target = Path(f"latest.{extension}"), f"results/out.{extension}"
    link.symlink_to(target)
    for name in ["ab", "numbers", "ab"]:
        write_text(Path(f"{link}.syms"), "stale 1\nnames 2\n")
        dfamin.run("minimize", f"{name}.att", "-o", link)
        assert read_as_att(dfamin, link) == read_as_att(dfamin, target) == TEXTS[name]
        assert list(Path().glob("latest*")) == [link]


def test_companions_beside_a_link_count_unless_they_contradict_its_target(dfamin):
    dfamin.run("minimize", "ab.att", "-o", "out.csv")
    Path("out.csv").rename("results/blob")
    Path("out.csv").symlink_to("results/blob")
    assert read_as_att(dfamin, "out.csv") == AB
    for name, text in [("blob.syms", "x 1\ny 2\n"), ("blob.labels", LABELS.replace("1,1", "1,7"))]:
        path = write_text(Path("results", name), text)
        assert "differ" in dfamin.run("info", "out.csv", exit_code=2).stderr
        path.unlink()


@pytest.mark.parametrize("names", [["out.dfa"], ["out.dfa.syms"], ["out.dfa", "out.dfa.syms"]])
def test_names_follow_compression(dfamin, names):
    dfamin.run("minimize", "ab.att", "-o", "results/out.dfa")
    compress_in_place(*(f"results/{name}" for name in names))
    assert read_as_att(dfamin, "results") == AB


@pytest.mark.parametrize("names", [["out.dfa"], ["out.dfa", "out.dfa.syms"]])
@pytest.mark.parametrize("sibling", ["out.dfa", "out.dfa.zst"])
@pytest.mark.parametrize("text", [TEXTS["numbers"], AB.replace("a", "c")])
def test_writing_a_sibling_keeps_the_names_of_both(dfamin, names, sibling, text):
    dfamin.run("minimize", "ab.att", "-o", "out.dfa")
    compress_in_place(*names)
    for _ in range(2):
        dfamin.run("minimize", write_text(Path("new.att"), text), "-o", sibling)
        assert (read_as_att(dfamin, "out.dfa.gz"), read_as_att(dfamin, sibling)) == (AB, text)


@pytest.mark.parametrize("pattern", ["out.dfa", "out.df*[as]"])
def test_repeated_compression_keeps_no_earlier_names(dfamin, pattern):
    for text in [AB, AB.replace("a", "c"), AB.replace("b", "d")]:
        dfamin.run("minimize", write_text(Path("new.att"), text), "-o", "out.dfa")
        compress_in_place(*Path().glob(pattern))
        assert read_as_att(dfamin, "out.dfa.gz") == text


@pytest.mark.parametrize("first_command, second_command, name", [
    ("gzip out.dfa", "gzip -f out.dfa", "out.dfa.gz"),
    ("zstd --rm out.dfa out.dfa.syms", "zstd -f --rm out.dfa", "out.dfa.zst"),
    ("gzip out.dfa", "gunzip -f out.dfa.gz", "out.dfa"),
])
def test_overwritten_sibling_does_not_keep_its_names(dfamin, first_command, second_command, name):
    for text, command in [(AB, first_command), (AB.replace("b", "c"), second_command)]:
        dfamin.run("minimize", write_text(Path("new.att"), text), "-o", "out.dfa")
        subprocess.check_call(command.split())
    assert "remove the outdated" in dfamin.run("info", name, exit_code=2).stderr


def test_table_of_two_possible_owners_is_refused(dfamin):
    dfamin.run("minimize", "numbers.att", "-o", "out.dfa.zst")
    dfamin.run("minimize", "ab.att", "-o", "out.dfa")
    Path("out.dfa.dfamin-siblings").unlink()  # Releases up to 0.3.0 wrote none.
    compress_in_place("out.dfa")
    assert "may belong to" in dfamin.run("info", "out.dfa.zst", exit_code=2).stderr


@pytest.mark.parametrize("table_name, arguments, exit_code", [
    ("names.map", "ab.att --symbol-table names.map -o out.dfa --state-map names.map", 2),
    ("words.txt", "ab.att --symbol-table words.txt -o words.txt", 2),
    ("out.att.syms", "labelled.att --symbol-table out.att.syms -o out.att", 2),
    ("out.att.syms", "ab.att --symbol-table out.att.syms -o out.att", 0),
    ("input.csv.syms", "input.csv -o input.csv", 0),
    ("rules.syms", "numbers.att -o rules.zst", 0),
    ("shared.syms", "xy.att -o linked.dfa", 0),
    ("shared.syms", "numbers.att -o linked.dfa", 0),
])
def test_table_of_the_user_is_kept(dfamin, table_name, arguments, exit_code):
    write_text(Path("labelled.att"), "0 1 a\n1 2 <label:5>\n2\n")
    write_text(Path("input.csv"), EDGES)
    write_text(Path("input.labels.csv"), LABELS)
    Path("linked.dfa.syms").symlink_to("shared.syms")
    table = write_text(Path(table_name), "b 1\na 2\n")
    dfamin.run("minimize", *arguments.split(), exit_code=exit_code)
    assert table.read_text() == "b 1\na 2\n"


def test_implicit_label_file_is_checked_like_a_named_one(dfamin):
    write_text(Path("input.csv"), EDGES)
    labels = write_text(Path("input.labels.csv"), EDGES)
    assert "labels are missing" in dfamin.run("info", "input.csv", exit_code=2).stderr
    write_text(labels, LABELS)
    assert "replace this input" in dfamin.run("convert", "input.csv", "-o", labels, exit_code=2).stderr


def test_only_a_whole_automaton_is_replaced_in_place(dfamin):
    paths = [write_text(Path("edges.csv"), EDGES), write_text(Path("labels.csv"), LABELS)]
    for path in paths:
        assert "replace this input" in dfamin.run("minimize", *paths, "-o", path, exit_code=2).stderr
    dfamin.run("minimize", paths[0], paths[1].rename("edges.labels.csv"), "-o", paths[0])


def test_killed_download_leaves_no_stale_state_map_or_report(cluster, job_name):
    options = ["-o", "results/out.dfa", "--state-map", "results/out.map", "--report", "results/out.json",
               "--config", cluster.config_file]
    versions = {}
    for name in ["xy", "ab"]:
        cluster.run("submit", f"{job_name}-{name}", f"{name}.att", "--wait")
        cluster.run("download", f"{job_name}-{name}", *options)
        files = read_visible_files()
        versions[files["out.dfa"]] = (files["out.map"], f"{job_name}-{name}".encode())
    shutil.copytree("results", "old")
    for ordinal in itertools.count(1):
        shutil.copytree("old", "results", dirs_exist_ok=True)
        exit_code, _ = trace_command(["download", f"{job_name}-xy", *options],
                                     "-e", f"inject=rename:signal=KILL:when={ordinal}")
        files = read_visible_files()
        state_map, name = versions[files["out.dfa"]]
        assert files.get("out.map", state_map) == state_map and name in files.get("out.json", name)
        if exit_code >= 0:
            break
    assert exit_code == 0 and ordinal > 3
