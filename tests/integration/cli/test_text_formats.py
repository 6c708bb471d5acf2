"""AT&T text, CSV, TSV and DOT, as inputs and outputs of the commands."""

import gzip
import re

import pytest
from support.small_automata import EDGES, LABELS, ROWS, read_table, write_table, write_text

ATT = "0\t1\t1\t1\n1\t0\t2\t2\n1\n"
LABELLED_ROWS = [(16777217, 1, 2), (16777216, 2, 3), (0, 0, 4), (0xFFFFFFFF, 3, 3), (1, 4, 0)]

LINE_VARIANTS = {
    "clean": lambda text: text,
    "crlf": lambda text: text.replace("\n", "\r\n"),
    "cr": lambda text: text.replace("\n", "\r"),
    "trailing_spaces": lambda text: text.replace("\n", " \n"),
    "bom": lambda text: "\ufeff" + text,
    "blank_lines": lambda text: "\n" + text.replace("\n", "\n \t\n\n"),
    "no_final_newline": lambda text: text.rstrip("\n"),
}


def map_fields(function):
    return lambda text: "".join(",".join(function(line.split(","))) + "\n" for line in text.splitlines())


def add_notes(cell):
    return lambda text: text.replace("\n", f",{cell}\n").replace(cell, "Notes", 1)


CSV_VARIANTS = LINE_VARIANTS | {
    "tabs": lambda text: text.replace(",", "\t"),
    "semicolons": lambda text: "sep=;\n" + text.replace(",", ";"),
    "spaces": lambda text: text.replace(",", " , "),
    "upper_case": str.upper,
    "concatenated": lambda text: text + text,
    "quotes": map_fields(lambda fields: [f'"{field}"' for field in fields]),
    "column_order": map_fields(reversed),
    "padding": lambda text: text.replace("\n", ",,\n") + ",,,\n",
    "title": lambda text: "Export of 1 May,,\nstate machine from the nightly build\n\n" + text,
    "remarks": add_notes('"checked, twice"'),
    "line_break_in_cell": add_notes('"see ""1,1,1""\r\n\n0,0,0\n"'),
    "quote_in_cell": add_notes('5" disk'),
    "comment_header": lambda text: "# " + text,
    "index_column": lambda text: "Unnamed: 0," + text.replace("\n", "\n9,")[:-2],
    "floats": map_fields(lambda fields: [field + ".0" * field.isdigit() for field in fields]),
    "numpy": lambda text: "# " + re.sub(r"\d", lambda digit: f"{int(digit[0]):.18e}", text).replace(",", " "),
}


@pytest.mark.parametrize("separator", ["\t", "  ", "\t\t", " \t"])
@pytest.mark.parametrize("variant", LINE_VARIANTS)
def test_att_variants_equal_clean_file(load_files, tmp_path, variant, separator):
    text = LINE_VARIANTS[variant](ATT.replace("\t", separator))
    assert load_files(write_text(tmp_path / "input.att", text)) == (ROWS, 0)


@pytest.mark.parametrize("text, dialect, expected", [
    ("0 1 1\n1 0 2\n1\n", None, (ROWS, 0)),
    ("0 1 1\n1 0 2 0\n1\n", "openfst-acceptor", (ROWS, 0)),
    (ATT + "1\t\t\t\n1\t0.000000\t\t\t\n", None, (ROWS, 0)),
    (ATT + ATT, None, (ROWS, 0)),
    ("0\t1\t \t \n1\t0\t@_IDENTITY_SYMBOL_@\t@_IDENTITY_SYMBOL_@\n1\n", None, (ROWS, 0)),
    ("0\t1\t@_SPACE_@\t@_SPACE_@\t0.000000\n1\t0\t!\t!\t0.000000\n1\t0.000000\n", None, (ROWS, 0)),
    ("0 1 0 0\n1 0 1 1\n1\n", "foma", (ROWS, 0)),
    ("1 0 b b\n0 1 a a\n1\n", "hfst", (ROWS, 0)),
    ("1 0 b b\n0 1 a a\n1\n", "openfst", (ROWS, 1)),
    ("1\n0 1 a a\n1 0 b b\n", "openfst", (ROWS, 1)),
    ("0 1 1 1\n1 Infinity\n", None, ([(0, 1), (0, 2), (0, 2)], 0)),
    ("0 1 1\n1 2 1\n1\n2\n", None, ([(0, 1), (1, 2), (1, 3), (0, 3)], 0)),
    ("0 1 1\n0 1 <label:9>\n1\n", None, ([(9, 1), (1, 2), (0, 2)], 0)),
    ("0 2 1\n2 1 <label:9>\n1\n", None, ([(0, 2), (0, 1), (9, 1)], 0)),
    ("", None, ([(0, 0)], 0)),
    ("0 1\ta a\n1\t0 b\tb\n1\n", None, (ROWS, 0)),
    ("0\t1\ta\ta\t0,000000\n1\t0\tb\tb\t0,000000\n1\t0,000000\n", "hfst", (ROWS, 0)),
    ("1\t0\tb\t0.0\n0\t1\ta\t0.0\n1\t0.0\n", "foma", (ROWS, 0)),
    ("0 1 9000 9000\n1 0 128512 128512\n1\n", None, (ROWS, 0)),
    ("0 1 01 01\n1 0 2 2\n1\n", "openfst", (ROWS, 0)),
])
def test_att_conventions(load_files, tmp_path, text, dialect, expected):
    options = ["--att-dialect", dialect] if dialect else []
    assert load_files(write_text(tmp_path / "input.att", text), *options) == expected


@pytest.mark.parametrize("text, message", [
    ("0 1 a\r\n\r\n0 2 a\r\n", "line 3: automaton is nondeterministic: state 0 has targets 1 and 2"),
    ("0 1 1 1\n1 2 0 0\n", 'line 2: symbol is "0" (epsilon)'),
    ("0 1 a a\n1 2 @0@ @0@\n", "line 2: symbol @0@ is epsilon"),
    ("0 1 <eps>\n", "line 1: symbol <eps> is epsilon"),
    ("0\t0\t\t\t\t\n", "line 1: symbol is empty, a tab or a line break"),
    ("0\t0\t\n\t\n\n", "line 1: symbol is empty, a tab or a line break"),
    ("0\t0\t\r\t\r\n", "line 1: symbol is empty, a tab or a line break"),
    ("1\t0\t \n", "line 1: symbol is empty, a tab or a line break"),
    ("0\t1\tx y\n", "line 1: transducer arc"),
    ("0 1 b @0@\n", "line 1: transducer arc"),
    ("0 1 7 0\n", "line 1: transducer arc"),
    ("0 1 1\n0 1 7 7\n", "line 2: columns are ambiguous"),
    ("0 1 1 1 0.5\n", 'line 1: weight is "0.5"'),
    ("0 1 1 1\n1 2\n", 'line 2: weight is "2"'),
    ("0 1 1 1 0 0\n", "line 1: arc has 6 columns"),
    ("0\n--\n0\n", 'line 2: "--" starts a second automaton'),
    ("1 0 a a\n0 2 b b\n2\n", "line 1: start state is ambiguous"),
    ("0 1 4294967297\n", 'line 1: symbol is "4294967297"'),
    ("0 4294967297 1\n", 'line 1: target is "4294967297"'),
    ("0 4000000000 1\n", "line 1: state 4000000000 is too large"),
    ("0\n0 Infinity\n", "line 2: state 0 has label 0 here and label 1"),
    ("0 1 <label:4294967296>\n1\n", 'line 1: symbol is "<label:4294967296>"'),
    ("0 1 <label:2>\n", "line 1: label arc has target 1"),
    ("0\0 \0", "line 1: file is binary or UTF-16"),
])
def test_invalid_att_is_rejected_with_line_number(dfamin, tmp_path, text, message):
    path = write_text(tmp_path / "input.att", text)
    process = dfamin.run("minimize", path, "-o", tmp_path / "output.att", exit_code=2)
    assert f"{path}: {message}" in process.stderr
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("dialect", ["openfst", "openfst-acceptor", "foma", "hfst"])
@pytest.mark.parametrize("name", ["<EPS>", "<Epsilon>", "<>", "*e*", "ε", "eps", "EPSILON"])
def test_epsilon_is_never_silently_a_symbol(dfamin, tmp_path, name, dialect):
    path = write_text(tmp_path / "input.att", f"0 1 {name}\n1\n")
    is_letter_or_word = name.isalpha() and dialect in ["foma", "hfst"]
    process = dfamin.run("info", path, "--att-dialect", dialect, exit_code=0 if is_letter_or_word else 2)
    assert re.search("is epsilon|for epsilon", process.stderr)


@pytest.mark.parametrize("options", [[], ["--att-dialect", "openfst"]])
@pytest.mark.parametrize("symbols, exit_code", [
    ("0 4 -1", 2), ("0 4 #0", 2), ("0 4 <unk>", 2), ("0 41 a", 2), ("0.0 1.0", 2), ("+0 4", 2),
    ("0 4 a", 0), ("0 é +Noun", 0),
])
def test_zero_is_a_symbol_only_among_characters(dfamin, tmp_path, options, symbols, exit_code):
    path = write_text(tmp_path / "input.att", "".join(f"0 1 {symbol}\n" for symbol in symbols.split()))
    assert re.search("line 1: .* epsilon", dfamin.run("info", path, *options, exit_code=exit_code).stderr)


def test_symbol_table_makes_epsilon_letter_a_symbol(load_files, tmp_path):
    table = write_text(tmp_path / "greek.syms", "<eps> 0\nδ 1\nε 2\n")
    path = write_text(tmp_path / "input.att", "0 1 δ\n1 0 ε\n1\n")
    assert load_files(path, "--symbol-table", table) == (ROWS, 0)


@pytest.mark.parametrize("text, dialect, suggested_dialects", [
    ("0 1 a 0.0\n1\n", None, ["openfst-acceptor"]),
    ("0 1 a b\n1\n", None, []),
    ("1 0 b 0.0\n0 1 a 0.0\n1\n", None, ["foma"]),
    ("1 0 2 0\n0 1 1 0\n1\n", None, []),
    ("1 0 2 0\n0 1 1 0\n1\n", "foma", []),
    ("1 0 2 0\n0 1 1 0\n1\n", "openfst", ["openfst-acceptor"]),
    ("0 1 0 0\n1\n", "openfst", []),
    ("1 2 0 0\n2\n", None, []),
])
def test_hints_keep_start_state_and_epsilon(dfamin, tmp_path, text, dialect, suggested_dialects):
    options = ["--att-dialect", dialect] if dialect else []
    message = dfamin.run("info", write_text(tmp_path / "input.att", text), *options, exit_code=2).stderr
    assert re.findall(r"--att-dialect ([\w-]+)", message) == suggested_dialects


@pytest.mark.parametrize("table, message", [("", "table is empty"), ("<eps> 0\n", "not in the symbol table")])
def test_table_without_symbols_is_not_ignored(dfamin, tmp_path, table, message):
    options = ["--symbol-table", write_text(tmp_path / "words.txt", table)]
    path = write_text(tmp_path / "input.att", "0 0 a\n")
    assert message in dfamin.run("info", path, *options, exit_code=2).stderr


def test_table_for_numeric_file_is_explained(dfamin, tmp_path):
    table, path = write_text(tmp_path / "words.txt", "on 1\n"), write_text(tmp_path / "input.att", "0 0 1\n")
    assert "has numbers, not names" in dfamin.run("info", path, "--symbol-table", table, exit_code=2).stderr


def test_label_may_have_the_exponent_that_r_writes(load_files, tmp_path):
    labels = write_text(tmp_path / "labels.csv", LABELS.replace("1,1", "1,2e+05"))
    assert load_files(write_text(tmp_path / "edges.csv", EDGES), labels)[0][1][0] == 200_000


def test_start_column_may_be_boolean_or_blank(load_files, tmp_path):
    labels = write_text(tmp_path / "labels.csv", "state,label,start\n0,0,FALSE\n1,1,True\n2,0,\n")
    assert load_files(write_text(tmp_path / "edges.csv", EDGES), labels) == (ROWS, 1)


@pytest.mark.parametrize("extension", ["dfa", "csv"])
def test_names_follow_a_file_until_it_is_replaced(dfamin, tmp_path, extension):
    text, stored = "0\t1\t0\t0\n1\t2\t \t \n2\n", tmp_path / f"stored.{extension}"
    dfamin.run("minimize", write_text(tmp_path / "input.att", text), "--att-dialect", "foma", "-o", stored)
    assert dfamin.run("convert", stored, "--att-dialect", "foma", "-o", "-").stdout == text
    dfamin.run("convert", write_table(tmp_path / "input.dfa", ROWS), "-o", stored)
    assert dfamin.run("convert", stored, "--att-dialect", "foma", "-o", "-").stdout == ATT


def test_names_follow_a_file_that_is_compressed_in_place(dfamin, tmp_path):
    text, plain, compressed = "0\t1\tx\tx\n1\t0\ty\ty\n1\n", tmp_path / "out.dfa", tmp_path / "out.dfa.gz"
    dfamin.run("minimize", write_text(tmp_path / "input.att", text), "-o", plain)
    compressed.write_bytes(gzip.compress(plain.read_bytes()))
    assert dfamin.run("convert", compressed, "-o", "-").stdout == text
    plain.unlink()
    assert dfamin.run("convert", compressed, "-o", "-").stdout == text
    dfamin.run("convert", write_table(tmp_path / "input.dfa", ROWS), "-o", tmp_path / "out.dfa.zst")
    assert "out.dfa.syms is not used" in dfamin.run("info", tmp_path / "out.dfa.zst").stderr
    assert dfamin.run("convert", tmp_path / "out.dfa.zst", "--att-dialect", "foma", "-o", "-").stdout == ATT


@pytest.mark.parametrize("rows", [
    [(0, 2), (0, 1), (1, 1)],
    [(1, 0), (0, 1)],
    [(1, 0, 1), (0, 1, 1)],
    [(0, 1), (0, 1)],
    [(1, 2), (0, 2), (0, 2)],
    [(0, 2, 1), (0, 1, 1), (9, 1, 0)],
    [(0, 0, 0)],
])
def test_conversion_to_att_keeps_dead_states_and_unused_symbols(dfamin, load_files, tmp_path, rows):
    dfamin.run("convert", write_table(tmp_path / "input.dfa", rows), "-o", tmp_path / "text.att")
    assert load_files(tmp_path / "text.att") == (rows, 0)


def test_conversion_to_att_keeps_a_state_that_takes_the_number_of_the_start(dfamin, tmp_path):
    path = write_table(tmp_path / "input.dfa", [(0, 2), (1, 1), (0, 2)], start_state=1)
    dfamin.run("convert", path, "-o", tmp_path / "text.att")
    assert dfamin.run_json("info", tmp_path / "text.att")["state_count"] == 3


def test_result_omits_dead_state_and_keeps_other_numbers(dfamin, tmp_path):
    path = write_table(tmp_path / "input.dfa", [(0, 2, 1), (0, 1, 1), (1, 1, 1)])
    dfamin.run("minimize", path, "-o", tmp_path / "output.att")
    assert (tmp_path / "output.att").read_text() == "0\t2\t1\t1\n2\n"
    assert dfamin.run_json("verify", "--input", path, "--output", tmp_path / "output.att")["verified"]


@pytest.mark.parametrize("input_symbols", ["xy", "12"])
@pytest.mark.parametrize("extension", ["att", "dfa", "csv"])
def test_verify_compares_symbol_names(dfamin, tmp_path, input_symbols, extension):
    template, output = "0 1 {}\n1 0 {}\n1\n", tmp_path / f"output.{extension}"
    path = write_text(tmp_path / "input.att", template.format(*input_symbols))
    dfamin.run("minimize", path, "-o", output)
    dfamin.run("verify", "--input", path, "--output", output)
    dfamin.run("minimize", write_text(tmp_path / "other.att", template.format(*"pq")), "-o", output)
    report = dfamin.run_json("verify", "--input", path, "--output", output, exit_code=1)
    assert report["failed_check"] == "symbol_names"


def test_fourth_column_is_weight_in_acceptor_dialect(dfamin, tmp_path):
    path = write_text(tmp_path / "input.att", "0 1 7 7\n1\n")
    assert dfamin.run_json("info", path)["symbol_count"] == 7
    assert "weight" in dfamin.run("info", path, "--att-dialect", "openfst-acceptor", exit_code=2).stderr


def test_dead_states_merge_with_added_sink(dfamin, tmp_path):
    path = write_text(tmp_path / "input.att", "0 1 1\n1 2 1\n2 1 2\n0\n")
    report = dfamin.run_json("minimize", path, "-o", tmp_path / "output.dfa")
    assert read_table(tmp_path / "output.dfa") == ([(1, 1, 1), (0, 1, 1)], 0)
    assert [report[f"{kind}state_count"] for kind in ["file_", "", "minimal_", "trimmed_"]] == [3, 4, 2, 1]


def test_symbol_table_defines_numbers_and_epsilon(dfamin, load_files, tmp_path):
    options = ["--symbol-table", write_text(tmp_path / "words.txt", "none 0\nz 1\na 2\n")]
    assert load_files(write_text(tmp_path / "input.att", "0 1 z\n1 0 a\n1\n"), *options) == (ROWS, 0)
    assert (tmp_path / "loaded.dfa.syms").read_text() == "<eps>\t0\nz\t1\na\t2\n"
    path = write_text(tmp_path / "input.att", "0 1 none\n")
    assert 'line 1: symbol "none" is epsilon' in dfamin.run("info", path, *options, exit_code=2).stderr


@pytest.mark.parametrize("variant", CSV_VARIANTS)
def test_csv_variants_equal_clean_file(load_files, tmp_path, variant):
    write_text(tmp_path / "input.labels.csv", CSV_VARIANTS[variant](LABELS))
    assert load_files(write_text(tmp_path / "input.csv", CSV_VARIANTS[variant](EDGES))) == (ROWS, 0)


@pytest.mark.parametrize("edges, labels, message", [
    ("0,0,0\n", LABELS, "edges.csv: line 1: header is missing"),
    ("source,target,label\n", LABELS, "edges.csv: line 1: columns are ambiguous"),
    ("source,symbol,target,to\n", LABELS, "edges.csv: line 1: columns are ambiguous"),
    ("source,symbol,target,weight\n", LABELS, 'line 1: columns are ambiguous: column name "weight"'),
    (EDGES + "0,0,2\n", LABELS, "edges.csv: line 8: automaton is nondeterministic"),
    (EDGES + "#REF!,0,0\n", LABELS, 'edges.csv: line 8: state is "#REF!"'),
    (EDGES + "0,,2\n", LABELS, 'edges.csv: line 8: symbol is ""'),
    (EDGES + '0,0,"1,000"\n', LABELS, 'edges.csv: line 8: target is "1,000"'),
    (EDGES + "0,0\n", LABELS, 'edges.csv: line 8: row "0,0" has 2 fields, expected 3'),
    (EDGES, LABELS + "3,1.000\n", 'states.csv: line 5: label is "1.000"'),
    (EDGES, LABELS + "3,1.23E+09\n", 'states.csv: line 5: label is "1.23E+09"'),
    (EDGES, LABELS + "3,1e+06\n", 'states.csv: line 5: label is "1e+06"'),
    (EDGES, LABELS + "3,0.5\n", 'states.csv: line 5: label is "0.5"'),
    (EDGES, LABELS + "3,\n", 'states.csv: line 5: label is ""'),
    (EDGES + "0,2,3\n", LABELS, "edges.csv: line 8: state 3 has no label"),
    (EDGES.replace("1,1,0\n", ""), LABELS, "edges.csv: state 1: transition on symbol 1 is missing"),
    (EDGES, LABELS.replace("1,1\n", ""), "states.csv: state 1 has no label"),
    (EDGES, LABELS + "1,2\n", "states.csv: line 5: state 1 has labels 1 and 2"),
    (EDGES, LABELS + "3,4294967296\n", 'states.csv: line 5: label is "4294967296"'),
    (EDGES, "state,label,start\n0,0,1\n1,0,1\n", "states.csv: line 3: states 0 and 1 both have start 1"),
    (EDGES, "state,label,start\n0,0,0\n", "states.csv: no state has start 1"),
    (EDGES, 'state,label,notes\n0,0,"a\n1,1,\n', "states.csv: line 2: quoted field has no closing quote"),
    (EDGES, 'state,label,notes\n0,0,"a\nb"\n1,x,\n', 'states.csv: line 4: label is "x"'),
    (EDGES, EDGES, "labels are missing"),
])
def test_invalid_csv_is_rejected(dfamin, tmp_path, edges, labels, message):
    paths = [write_text(tmp_path / "states.csv", labels), write_text(tmp_path / "edges.csv", edges)]
    assert message in dfamin.run("info", *paths, exit_code=2).stderr


@pytest.mark.parametrize("directory, text", [("symbol=0", "source,target\n0,0\n"), ("start=1", LABELS)])
def test_column_in_a_directory_name_is_explained(dfamin, tmp_path, directory, text):
    write_text(tmp_path / "edges.csv", EDGES)
    write_text(tmp_path / directory / "part-0.csv", text)
    assert f'in the directory name "{directory}"' in dfamin.run("info", tmp_path, exit_code=2).stderr


@pytest.mark.parametrize("extension", ["att", "att.zst", "csv", "TSV", "csv.zst"])
def test_round_trip_keeps_labels_and_numbering(dfamin, load_files, tmp_path, extension):
    generated, text_path = tmp_path / "generated.dfa", tmp_path / f"text.{extension}"
    dfamin.run("generate", "ids", "--states", 3000, "-o", generated)
    for path in [write_table(tmp_path / "input.dfa", LABELLED_ROWS, start_state=2), generated]:
        dfamin.run("convert", path, "-o", text_path, "--att-dialect", "openfst")
        assert load_files(text_path, "--att-dialect", "openfst") == read_table(path)


def test_portable_att_starts_at_state_zero(dfamin, tmp_path):
    path, output = write_table(tmp_path / "input.dfa", [(7, 0), (1, 0)], start_state=1), tmp_path / "out.att"
    dfamin.run("minimize", path, "-o", output, "--state-map", tmp_path / "states.map", exit_code=2)
    dfamin.run("minimize", path, "-o", output)
    assert output.read_text() == "0\t1\t1\t1\n0\n1\t1\t1\t1\n1\t2\t<label:7>\t<label:7>\n2\n"
    assert (tmp_path / "out.att.syms").read_text() == "<eps>\t0\n1\t1\n<label:7>\t2\n"
    assert dfamin.run_json("verify", "--input", path, "--output", output)["numbering_checked"] is False


def test_dot_escapes_names_and_has_size_limit(dfamin, tmp_path, small_input):
    output = tmp_path / "output.dot"
    dfamin.run("convert", write_text(tmp_path / "input.att", '0 1 "\n0 1 \\\n1\n'), "-o", output)
    assert r'0 -> 1 [label="\", \\"];' in output.read_text()
    path = write_table(tmp_path / "input.dfa", [(0, 1, 1, 0, 1), (5, 1, 1, 1, 1)])
    dfamin.run("convert", path, "-o", output)
    assert '0 -> 1 [label="0-1, 3"];\n  1 [shape=doublecircle, label="1\\nlabel 5"];' in output.read_text()
    assert "at most 1000" in dfamin.run("convert", small_input, "-o", output, exit_code=2).stderr


def test_verify_spells_word_with_symbol_names(dfamin, tmp_path):
    path = write_text(tmp_path / "input.att", "0 1 GET\n0 2 HEAD\n1 2 /\n2\n")
    output = write_text(tmp_path / "output.att", "0 1 HEAD\n1\n")
    report = dfamin.run_json("verify", "--input", path, "--output", output, exit_code=1)
    assert (report["word_names"], report["input_label"], report["output_label"]) == (["GET", "/"], 1, 0)


def test_job_reads_and_writes_text(cluster, job_name, load_files, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    path = write_text(tmp_path / "input.att", "0 1 a\n1 2 b\n2 1 a\n1\n")
    cluster.run("submit", job_name, path, "--wait")
    cluster.run("download", job_name, "-o", "output.att", "--symbol-table", f"{job_name}.syms")
    assert cluster.run_json("verify", "--input", path, "--output", "output.att")["verified"]
    cluster.run("download", job_name, "-o", "default.att")
    assert (tmp_path / "default.att").read_text() == (tmp_path / "output.att").read_text()
    piped = cluster.run("download", job_name, "-o", "-", "--symbol-table", f"{job_name}.syms").stdout
    assert piped == (tmp_path / "output.att").read_text()
    cluster.run("download", job_name, "-o", "part.att", "--part", "0/2", exit_code=2)
    (tmp_path / "parts").mkdir()
    for index in range(2):
        cluster.run("download", job_name, "-o", f"parts/{index}.tsv", "--part", f"{index}/2")
    assert load_files("parts") == load_files("parts/1.tsv", "parts/0.tsv") == (ROWS, 0)


def test_job_keeps_its_symbol_names_until_it_is_deleted(cluster, job_name, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    first, second = (write_text(tmp_path / f"{name}.att", f"0 1 {name}\n1\n") for name in "ax")
    table = tmp_path / f"{job_name}.syms"
    for _ in range(2):
        cluster.run("submit", job_name, first)
    assert "other symbol names" in cluster.run("submit", job_name, second, exit_code=2).stderr
    assert table.read_text() == "<eps>\t0\na\t1\n"
    cluster.run("delete", job_name)
    cluster.run("submit", job_name, second)
    assert table.read_text() == "<eps>\t0\nx\t1\n"
