"""What a reader does not understand, and what could change the automaton, is an error."""

import gzip
import os
import subprocess
from pathlib import Path

import pytest
from support.local_cluster import BINARY
from support.small_automata import EDGES, LABELS, ROWS, read_table, write_table, write_text

# In ROWS with its states rotated, state 0 is the dead state.
DEAD_ZERO_EDGES = "source,symbol,target\n0,0,0\n0,1,0\n1,0,2\n1,1,0\n2,0,0\n2,1,1\n"
DEAD_ZERO_LABELS = "state,label\n0,0\n1,0\n2,1\n"


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_files(files):
    for name, text in files.items():
        write_text(Path(name), text)


def write_split_labels(first_path, second_path):
    """State 1 is alone in `second_path`."""
    write_files({"export/edges.csv": EDGES, f"export/{first_path}": "state,label\n0,0\n2,0\n",
                 f"export/{second_path}": "state,label\n1,1\n"})


@pytest.mark.parametrize("first_path, second_path", [
    ("initial=no/a.csv", "initial=yes/a.csv"), ("kind=a/a.csv", "kind=b/a.csv"),
    ("part=other/a.csv", "part=start/a.csv"), ("false/a.csv", "true/a.csv"), ("0/a.csv", "1/a.csv"),
    ("begin=0.csv", "begin=1.csv"), ("other.csv", "start_state.csv"), ("origin=1/a.csv", "origin=1/b.csv"),
    ("day=1/flag=/a.csv", "day=1/flag=x/a.csv"),
])
def test_directory_that_may_hold_the_start_is_refused(dfamin, first_path, second_path):
    write_split_labels(first_path, second_path)
    assert "directory name" in dfamin.run("info", "export", exit_code=2).stderr


@pytest.mark.parametrize("first_path, second_path", [
    ("shard=0/a.csv", "shard=1/a.csv"), ("exported=2031-05-01/a.csv", "exported=2031-05-02/a.csv"),
    ("label=0/a.csv", "label=1/a.csv"), ("left/a.csv", "right/a.csv"), ("0.csv", "1.csv"),
    ("run_id=7/a.csv", "run_id=7/b.csv"),
])
def test_directory_that_only_stores_rows_is_accepted(load_files, first_path, second_path):
    write_split_labels(first_path, second_path)
    assert load_files("export") == (ROWS, 0)


@pytest.mark.parametrize("directory, exit_code", [("customer=7", 0), ("start_state=1", 2), ("start=1234", 2)])
def test_directory_above_the_whole_input(dfamin, directory, exit_code):
    write_files({f"{directory}/rules.csv": EDGES, f"{directory}/rules.labels.csv": LABELS})
    dfamin.run("info", f"{directory}/rules.csv", exit_code=exit_code)


def test_unknown_partition_of_edges_is_refused(dfamin):
    header, *rows = EDGES.splitlines(keepends=True)
    write_files({"export/weight=0/a.csv": header + "".join(rows[:3]), "export/labels.csv": LABELS,
                 "export/weight=2/a.csv": header + "".join(rows[3:])})
    assert 'column "weight"' in dfamin.run("info", "export", exit_code=2).stderr


@pytest.mark.parametrize("name", ["rules.csv", "rules.labels.csv"])
@pytest.mark.parametrize("title, exit_code", [
    ("# start state: 1", 2), ("initial=q2", 2), ("Start,1,", 2), ("# start: 0", 0), ("start 2031-05-01", 0),
    ("Restart 3 of the export, start 10:30", 0),
])
def test_title_that_names_a_start_state_is_refused(dfamin, name, title, exit_code):
    write_files({"rules.csv": EDGES, "rules.labels.csv": LABELS})
    write_text(Path(name), f"{title}\n{Path(name).read_text()}")
    message = dfamin.run("info", "rules.csv", exit_code=exit_code).stderr
    assert ("names a start state" in message) == (exit_code > 0)


@pytest.mark.parametrize("command", ["info IN", "minimize IN -o out.dfa", "convert IN -o out.att",
                                     "estimate IN --nodes 3 --memory-mib 999",
                                     "verify --input IN --output IN"])
@pytest.mark.parametrize("labels", [DEAD_ZERO_LABELS, "state,label\n0,1\n1,0\n2,0\n"])
def test_default_start_state_must_not_be_a_sink(dfamin, command, labels):
    write_files({"rules.csv": DEAD_ZERO_EDGES, "rules.labels.csv": labels})
    message = dfamin.run(*command.replace("IN", "rules.csv").split(), exit_code=2).stderr
    assert "start column is missing" in message


@pytest.mark.parametrize("command", ["upload", "submit"])
def test_job_refuses_a_sink_as_the_default_start_state(cluster, job_name, command):
    write_files({"rules.csv": DEAD_ZERO_EDGES, "rules.labels.csv": DEAD_ZERO_LABELS})
    assert "start column is missing" in cluster.run(command, job_name, "rules.csv", exit_code=2).stderr


@pytest.mark.parametrize("files", [
    {"rules.csv": DEAD_ZERO_EDGES, "rules.labels.csv": "state,label,start\n0,0,1\n1,0,0\n2,1,0\n"},
    {"rules.csv": EDGES, "rules.labels.csv": "state,label\n0,0\n1,0\n2,0\n"},
    {"rules.att": "0 1 x\n1 0 y\n"}, {"rules.att": "0 1 x\n2\n"}, {"rules.att": ""},
])
def test_declared_empty_language_gets_a_warning(dfamin, files):
    write_files(files)
    assert dfamin.run("info", next(iter(files))).stderr.count("empty language") == 1


@pytest.mark.parametrize("text, options", [("1 2 x\n2\n", ["--att-dialect", "foma"]), ("2\n1 2 x\n", [])])
def test_implausible_att_start_state_is_refused(dfamin, text, options):
    write_files({"rules.att": text})
    assert "unlikely to be the start" in dfamin.run("info", "rules.att", *options, exit_code=2).stderr
    dfamin.run("info", "rules.att", "--att-dialect", "openfst")


@pytest.mark.parametrize("options", [[], ["--att-dialect", "openfst"], ["--att-dialect", "foma"]])
@pytest.mark.parametrize("table, message", [
    ("_ 0\nx 1\n", "rules.att.syms gives it the number 0"), ("<eps> 0\ny 7\n_ 0\n", "the number 0"),
    ("x 1\n_ 1\n", "have the same number"), ("name number\n_ 0\nx 1\n", "may be epsilon"),
    ("0,_\n1,x\n", "may be epsilon"),
])
def test_table_beside_att_text_is_not_ignored(dfamin, table, message, options):
    write_files({"rules.att": "0 1 x\n1 2 _\n2\n", "rules.att.syms": table})
    Path("link.att").symlink_to("rules.att")
    Path("rules.att.gz").write_bytes(gzip.compress(Path("rules.att").read_bytes()))
    for name in ["rules.att", "link.att", "rules.att.gz"]:
        assert message in dfamin.run("info", name, *options, exit_code=2).stderr


@pytest.mark.parametrize("table, options, exit_code", [
    ("_ 0\nx 1\ny 2\n", [], 0), ("<eps> 0\nz 1\ny 2\nx 3\n", [], 0), ("x 120\ny 121\n", [], 0),
    ("x 1\n", [], 2), ("notes on the alphabet\n", [], 2),
    ("x 1\ny 2\nz 3\n", ["--symbol-table", "other.syms"], 2),
])
def test_output_in_place_keeps_the_table_of_its_input(dfamin, table, options, exit_code):
    write_files({"rules.att": "0 1 x\n1 2 y\n2\n", "rules.att.syms": table, "other.syms": "y 1\nx 2\n"})
    digest = dfamin.run_json("info", "rules.att")["digest"]
    dfamin.run("convert", "rules.att", "-o", "rules.att", *options, exit_code=exit_code)
    assert Path("rules.att.syms").read_text() == table
    assert dfamin.run_json("info", "rules.att")["digest"] == digest


@pytest.mark.parametrize("table_path", ["rules.att.syms", "other.syms"])
@pytest.mark.parametrize("name", ["<>", "*e*", "<eps>", "<epsilon>", "ε", "@0@"])
def test_table_makes_an_epsilon_name_a_symbol(dfamin, table_path, name):
    write_files({"rules.att": f"0 1 {name}\n1\n", table_path: f"nothing 0\n{name} 1\n"})
    dialect = ["--att-dialect", "openfst"]
    options = dialect + (["--symbol-table", table_path] if table_path == "other.syms" else [])
    dfamin.run("minimize", "rules.att", "-o", "out.dfa", *options)
    dfamin.run("convert", "out.dfa", "-o", "out.att", *dialect)
    assert dfamin.run("minimize", "out.att", "-o", "-", *dialect).stdout == f"0\t1\t{name}\t{name}\n1\n"
    dfamin.run("verify", "--input", "rules.att", "--output", "out.att", *options)


@pytest.mark.parametrize("name, table", [
    ("@0@", "<eps> 0\n@0@ 1\n"), ("<eps>", "<eps> 1\n"), ('"<eps>"', "x 1\n"), ("\\epsilon", "x 1\n"),
])
def test_epsilon_name_stays_epsilon(dfamin, name, table):
    write_files({"rules.att": f"0 1 {name}\n1\n", "rules.att.syms": table})
    assert "is epsilon" in dfamin.run("info", "rules.att", exit_code=2).stderr


def test_symbol_is_not_written_as_the_epsilon_of_foma(dfamin):
    write_table(Path("rules.dfa"), [(1, 0)])
    write_files({"rules.dfa.syms": "<eps> 0\n@0@ 1\n"})
    assert "would be epsilon" in dfamin.run("convert", "rules.dfa", "-o", "out.att", exit_code=2).stderr


@pytest.mark.parametrize("false_text, true_text", [("f", "t"), ("N", "Y"), ("no", "Yes"), ("0e0", "1e0"),
                                                   ("0E-18", "1.000000000000000000")])
def test_spellings_of_booleans(load_files, false_text, true_text):
    rows = f"0,{false_text},NULL\n1,{true_text},{true_text}\n2,{false_text},{false_text}\n"
    write_files({"rules.csv": EDGES, "rules.labels.csv": "state,label,start\n" + rows})
    assert load_files("rules.csv") == (ROWS, 1)


@pytest.mark.parametrize("text, label", [("7e1", 70), ("1.25e3", 1250), ("1.0E7", 10**7), ("3E+2", 300),
                                         ("4.294967295e9", 2**32 - 1)])
def test_spellings_of_integers(load_files, text, label):
    write_files({"rules.csv": EDGES, "rules.labels.csv": LABELS.replace("1,1", f"1,{text}")})
    assert load_files("rules.csv")[0][1][0] == label


@pytest.mark.parametrize("first, second", [
    ("n", "f"), ("0", "F"), ("0.00e0", "1.25e3"), ("0", "1.25e1"), ("0", "1e-1"), ("0", "5e9"), ("0", "1e99"),
    ("0", "1.25E+03"), ("0", "NULL"), ("0", "1e"),
])
def test_ambiguous_label_is_refused(dfamin, first, second):
    write_files({"rules.csv": EDGES, "rules.labels.csv": f"state,label\n0,{first}\n1,{second}\n2,{first}\n"})
    assert "line 3: label is" in dfamin.run("info", "rules.csv", exit_code=2).stderr


def test_output_into_a_write_only_directory():
    write_table(Path("rules.dfa"), ROWS)
    Path("drop").mkdir(mode=0o300)
    # Without its capabilities, root is subject to the mode of the directory.
    prefix = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
    for output in ["drop/out.dfa", "drop/out.csv"]:
        subprocess.run([*prefix, BINARY, "convert", "rules.dfa", "-o", output], check=True)
    Path("drop").chmod(0o700)
    assert sorted(os.listdir("drop")) == ["out.csv", "out.dfa", "out.labels.csv"]
    assert read_table(Path("drop/out.dfa")) == (ROWS, 0)
