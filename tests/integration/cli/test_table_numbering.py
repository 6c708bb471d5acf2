"""A table applies only to the numbering that it was made for, and no output replaces one."""

import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.file_calls import list_output_calls, trace_command
from support.known_issues import KnownIssueError, require_promise
from support.small_automata import write_table, write_text

RULE_IDS = "--labels-are-rule-ids"


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_byte_automaton(name, symbol_count):
    """Label 5 follows symbol 97."""
    return write_table(Path(name), [(0, *(int(symbol == 97) for symbol in range(symbol_count))),
                                    (5, *[1] * symbol_count)])


def write_names(path, names):
    lines = [f"{name}\t{index}\n" for index, name in enumerate(["<eps>", *names])]
    return write_text(Path(path), "".join(lines))


@pytest.mark.parametrize("command", [("run", "payload"), ("diff", "a.dfa")])
@pytest.mark.parametrize("symbol_count, has_names, needs_option", [
    (256, False, False), (140, False, True), (257, False, True), (256, True, True)])
def test_byte_is_a_symbol_only_among_256_unnamed_ones(dfamin, command, symbol_count, has_names, needs_option):
    write_text(Path("payload"), "a")
    if has_names:
        write_names("a.dfa.syms", [f"name{symbol}" for symbol in range(symbol_count)])
    arguments = [command[0], write_byte_automaton("a.dfa", symbol_count), command[1], RULE_IDS]
    process = dfamin.run(*arguments, exit_code=2 if needs_option else 0)
    assert ("--symbols-are-bytes" in process.stderr) == needs_option
    assert dfamin.run(*arguments, "--symbols-are-bytes").stdout in ("payload: 5\n", "no rule has changed\n")


def test_number_of_att_text_is_never_taken_for_a_byte(dfamin):
    write_text(Path("a.att"), "0 1 97\n0 1 256\n1\n")
    error = dfamin.run("run", "a.att", write_text(Path("payload"), "a"), RULE_IDS, "--symbols-are-bytes",
                       exit_code=2).stderr
    assert "AT&T text" in error and "--byte-classes" in error


NAME_LISTS = [[], ["a", "b", "c", "EOF"], ["EOF", "c", "a", "b"],
              ["97", "98", "99", "100"], ["3", "1", "4", "2"]]


@pytest.mark.parametrize("dialect", [[], ["--att-dialect", "openfst"], ["--att-dialect", "foma"]])
@pytest.mark.parametrize("names", NAME_LISTS)
@pytest.mark.parametrize("unused_symbol", [0, 2, 3])
def test_att_result_reports_the_rules_of_its_input(dfamin, dialect, names, unused_symbol):
    """Symbol 3 has no byte. Each symbol but `unused_symbol` leads to its own label."""
    targets = [1 if symbol == unused_symbol else 2 + symbol for symbol in range(4)]
    write_table(Path("a.dfa"), [(0, *targets), *((label, 1, 1, 1, 1) for label in (0, 10, 11, 12, 13))])
    if names:
        write_names("a.dfa.syms", names)
    classes = ["--byte-classes", write_text(Path("classes.csv"), "120,0\n121,1\n122,2\n")]
    payloads = [write_text(Path(payload), payload) for payload in "xyz"]
    expected = dfamin.run("run", "a.dfa", *payloads, RULE_IDS, *classes).stdout
    assert expected.count("no match") == (unused_symbol < 3)

    # A writer that knows of the byte classes keeps the numbering.
    dfamin.run("convert", "a.dfa", "-o", "a.dfz", *classes)
    dfamin.run("minimize", "a.dfz", "-o", "kept.att", "--output-byte-classes", "kept.csv", *dialect)
    options = [*payloads, RULE_IDS, *dialect]
    assert dfamin.run("run", "kept.att", *options, "--byte-classes", "kept.csv").stdout == expected

    # Any other omits the unused symbol, but its table still numbers that, also for a conversion.
    dfamin.run("minimize", "a.dfa", "-o", "trimmed.att", *dialect)
    dfamin.run("convert", "trimmed.att", "-o", "converted.dfa", *dialect)
    for automaton in ("trimmed.att", "converted.dfa"):
        assert dfamin.run("run", automaton, *options, *classes).stdout == expected


@pytest.mark.parametrize("names", [["a", "b", "c"], ["97", "98", "99"]])
def test_classes_are_ambiguous_beside_another_table_with_more_symbols(dfamin, names):
    write_text(Path("a.att"), f"0 1 {names[1]}\n1 2 {names[2]}\n2\n")
    command = ["run", "a.att", write_text(Path("payload"), "bc"), RULE_IDS,
               "--byte-classes", write_text(Path("classes.csv"), "98,1\n99,2\n")]
    table = write_names("a.att.syms", names)
    assert f"add --symbol-table {table}" in dfamin.run(*command, exit_code=2).stderr
    assert dfamin.run(*command, "--symbol-table", table).stdout == "payload: 1\n"


@pytest.mark.parametrize("names, exit_code", [(["a", "b"], 0), (["b", "a"], 2), (["97", "98"], 2)])
def test_byte_classes_must_fit_text_on_standard_output(dfamin, names, exit_code):
    write_table(Path("a.dfa"), [(0, 0, 1), (1, 1, 1)])
    dfamin.run("convert", "a.dfa", "--symbol-table", write_names("names", names), "-o", "a.dfz",
               "--byte-classes", write_text(Path("classes.csv"), "0,0\n1,1\n"))
    dfamin.run("convert", "a.dfz", "-o", "-", "--output-byte-classes", "output.csv", exit_code=exit_code)
    assert Path("output.csv").exists() == (exit_code == 0)


@pytest.mark.parametrize("extension", ["att", "dfa"])
def test_diff_gives_one_table_only_to_one_alphabet(dfamin, extension):
    for name, symbol in (("old", "b"), ("new", "c")):
        dfamin.run("minimize", write_text(Path("input.att"), f"0 1 a\n1 2 {symbol}\n2\n"),
                   "-o", f"{name}.{extension}")
        write_text(Path(f"{name}.csv"), f"97,0\n{ord(symbol)},1\n")
    command = ["diff", f"old.{extension}", f"new.{extension}", RULE_IDS]
    error = dfamin.run(*command, "--byte-classes", "old.csv", exit_code=2).stderr
    assert f'symbol 1 is "b" in old.{extension} and "c" in new.{extension}' in error
    dfamin.run("diff", "new.att" if extension == "att" else "new.dfa", "input.att", RULE_IDS,
               "--byte-classes", "new.csv")


def test_diff_gives_one_table_only_to_one_symbol_count(dfamin):
    command = ["diff", write_byte_automaton("old.dfa", 98), write_byte_automaton("new.dfa", 99), RULE_IDS]
    classes = write_text(Path("classes.csv"), "97,97\n")
    assert "98 and 99 symbols" in dfamin.run(*command, "--byte-classes", classes, exit_code=2).stderr
    process = dfamin.run(*command, "--old-byte-classes", classes, "--new-byte-classes", classes)
    assert "98 of the 99 symbols have no byte" in process.stderr


@pytest.mark.parametrize("extension", ["dfa", "dfz", "csv"])
def test_symbol_table_renames_stored_names_but_does_not_exchange_them(dfamin, extension):
    dfamin.run("minimize", write_text(Path("a.att"), "0 1 a\n1 2 b\n2\n"), "-o", f"a.{extension}")
    command = ["convert", f"a.{extension}", "-o", "b.att", "--symbol-table"]
    error = dfamin.run(*command, write_names("names", ["b", "a"]), exit_code=2).stderr
    assert '"a" is symbol 0' in error and "makes it symbol 1" in error
    dfamin.run(*command, write_names("names", ["a", "x"]))
    assert "1\t2\tx\tx" in Path("b.att").read_text()


def test_verify_takes_256_symbols_of_a_compact_input_for_bytes(dfamin):
    dfamin.run("convert", write_byte_automaton("a.dfa", 256), "-o", "a.dfz")
    classes = ["--byte-classes", write_text(Path("classes.csv"), "98,97\n")]
    dfamin.run("minimize", "a.dfz", "-o", "b.dfz", *classes)
    command = ["verify", "--output", "b.dfz", "--input"]
    assert dfamin.run_json(*command, "a.dfz", exit_code=1)["failed_check"] == "byte_classes"
    dfamin.run(*command, "a.dfz", *classes)
    assert "not checked without --byte-classes" in dfamin.run(*command, "a.dfa").stderr


@pytest.fixture
def tables():
    write_table(Path("a.dfa"), [(0, 0, 1), (5, 1, 1)])
    return ["--label-table", write_text(Path("labels.csv"), "label,rule_id\n5,50\n"),
            "--byte-classes", write_text(Path("classes.csv"), "byte,symbol\n97,0\n98,1\n")]


@pytest.mark.xfail(raises=KnownIssueError, strict=True)
def test_csv_table_of_another_night_is_refused(dfamin, tables):
    dfamin.run("convert", "a.dfa", "-o", "a.dfz", *tables)
    dfamin.run("minimize", "a.dfz", "-o", "b.dfa")
    write_text(Path("classes.csv"), "97,1\n98,0\n")
    process = dfamin.run("run", "b.dfa", write_text(Path("payload"), "a"), *tables, exit_code=None)
    require_promise(process.returncode == 2, process.stdout)


@pytest.mark.parametrize("changed_file, content, check", [
    ("labels.csv", "5,51\n", "label_table"), ("classes.csv", "97,1\n98,0\n", "byte_classes")])
def test_verify_compares_a_compact_file_with_the_given_tables(dfamin, tables, changed_file, content, check):
    dfamin.run("minimize", "a.dfa", "-o", "b.dfz", *tables)
    dfamin.run("minimize", "a.dfa", "-o", "without.dfz")
    command = ["verify", "--input", "a.dfa", *tables, "--output"]
    dfamin.run(*command, "b.dfz")
    assert dfamin.run_json(*command, "without.dfz", exit_code=1)["failed_check"] == "label_table"
    assert "only a .dfz" in dfamin.run(*command, "a.dfa", exit_code=2).stderr
    write_text(Path(changed_file), content)
    assert dfamin.run_json(*command, "b.dfz", exit_code=1)["failed_check"] == check


@pytest.mark.parametrize("command, option", [
    ("minimize", "--output-label-table"), ("minimize", "--state-map"), ("convert", "--output-byte-classes")])
@pytest.mark.parametrize("table_index", [1, 3])
def test_no_output_replaces_an_input_table(dfamin, tables, command, option, table_index):
    content = tables[table_index].read_text()
    link = Path("link.map" if option == "--state-map" else "link.csv")
    link.symlink_to(tables[table_index])
    error = dfamin.run(command, "a.dfa", "-o", "b.dfz", *tables, option, link, exit_code=2).stderr
    assert "an output would replace this input" in error and link.read_text() == content


@pytest.mark.parametrize("table_index", [1, 3])
def test_label_file_does_not_replace_a_rule_table(dfamin, tables, table_index):
    content = tables[table_index].rename("b.labels.csv").read_text()
    assert "would replace" in dfamin.run("convert", "a.dfa", "-o", "b.csv", exit_code=2).stderr
    assert Path("b.labels.csv").read_text() == content


def test_concurrent_commands_share_the_path_of_a_table(dfamin):
    """The tables differ, so each command replaces the file."""
    def write_repeatedly(index):
        write_text(Path(f"{index}.csv"), f"byte,symbol\n{index},0\n")
        dfamin.run("convert", "a.dfa", "-o", f"{index}.dfz", "--byte-classes", f"{index}.csv")
        for _ in range(25):
            dfamin.run("convert", f"{index}.dfz", "-o", f"{index}.dfa", "--output-byte-classes", "shared.csv")
        return Path(f"{index}.csv").read_text()

    write_table(Path("a.dfa"), [(1, 0)])
    with ThreadPoolExecutor(8) as executor:
        contents = list(executor.map(write_repeatedly, range(8)))
    assert Path("shared.csv").read_text() in contents


def test_equal_table_outlasts_a_kill_of_its_next_writer(dfamin, tables):
    dfamin.run("convert", "a.dfa", "-o", "a.dfz", *tables)
    Path("results").mkdir()
    arguments = ["convert", "a.dfz", "-o", "results/b.dfa", "--output-label-table", "results/labels.csv"]
    dfamin.run(*arguments)
    calls = [call for call in list_output_calls(trace_command(arguments)[1])
             if call[0] in ("rename", "fsync")]
    assert calls
    for name, ordinal in calls:
        assert trace_command(arguments, "-e", f"inject={name}:signal=KILL:when={ordinal}")[0] != 0
        assert Path("results/labels.csv").read_text() == tables[1].read_text()


EXPORTS = [
    "{a},{b}\n{rows}", "{rows}", "\ufeff{A};{B}\n{semicolon_rows}", "{semicolon_rows}", "{tab_rows}",
    "{a} {b}\n{space_rows}", "{space_rows}", ",{a},{b}\n{indexed_rows}", "{a},{b}\n{float_rows}",
    "{float_rows}", "# {a},{b}\n{rows}", '#TYPE Selected.Row\n"{a}","{b}"\n{quoted_rows}', "{quoted_rows}",
    "{a},{b}\n{rows}{a},{b}\n{rows}", "{b},{a},notes\n{noted_rows}", "Tonight,\n,\n{a},{b}\n{rows},\n",
    "sep=;\n{a};{b}\n{semicolon_rows}", "{a},{b}\n0,\n{rows}", "{a},{b}\n{rows}0,NaN\n",
]


@pytest.mark.parametrize("template", EXPORTS)
def test_exported_tables_equal_clean_ones(dfamin, tables, template):
    dfamin.run("convert", "a.dfa", "-o", "expected.dfz", *tables)
    generator = random.Random(template)
    row_formats = {"rows": "{0},{1}", "semicolon_rows": "{0};{1}", "tab_rows": "{0}\t{1}",
                   "space_rows": "{0}  {1}", "indexed_rows": "{0},{0},{1}", "float_rows": "{0}.0,{1:.18e}",
                   "quoted_rows": '"{0}","{1}"', "noted_rows": '{1},{0},"new, since May"'}
    for path in tables[1::2]:
        (first, second), *rows = (line.split(",") for line in path.read_text().splitlines())
        fields = {name: "".join(row_format.format(*map(int, row)) + "\n" for row in rows)
                  for name, row_format in row_formats.items()}
        text = template.format(a=first, b=second, A=first.upper(), B=second.title(), **fields)
        encoding = "utf-8" if text.startswith("\ufeff") else generator.choice(["utf-8", "utf-16"])
        path.write_bytes(text.replace("\n", generator.choice(["\n", "\r\n"])).encode(encoding))
    dfamin.run("convert", "a.dfa", "-o", "actual.dfz", *tables)
    assert Path("actual.dfz").read_bytes() == Path("expected.dfz").read_bytes()
