"""Which files an input path stands for, and what an output path may receive."""

import gzip
import os
import stat
import struct
import subprocess

import pytest
from support.local_cluster import BINARY
from support.small_automata import EDGES, LABELS, ROWS, read_table, write_table, write_text

THIRD_SYMBOL = "source,symbol,target\n0,2,0\n1,2,0\n2,2,0\n"


@pytest.fixture
def table_path(tmp_path):
    return write_table(tmp_path / "input.dfa", ROWS)


@pytest.fixture
def data_directory(tmp_path):
    write_text(tmp_path / "data/edges.csv", EDGES)
    return write_text(tmp_path / "data/labels.csv", LABELS).parent


def run_pipe(content, *arguments):
    return subprocess.run([BINARY, *arguments], input=content, capture_output=True)


@pytest.mark.parametrize("name", ["x.txt", "x.csv.gz", "nested/x.csv", "part-00001", ".x.csv", ".x",
                                  "_x.TSV"])
def test_directory_stands_for_every_data_file(load_files, data_directory, name):
    path = write_text(data_directory / name, THIRD_SYMBOL)
    if name.endswith(".gz"):
        path.write_bytes(gzip.compress(path.read_bytes()))
    for other_name, text in [("_SUCCESS", ""), ("README.txt", "Built nightly.\n"), ("._edges.csv", "\0")]:
        write_text(data_directory / other_name, text)
    assert load_files(data_directory) == ([(*row, 0) for row in ROWS], 0)


@pytest.mark.parametrize("name, text, message", [
    ("rules.att", "0\n", "mixes formats"),
    ("more.txt", "0\t2\t0\n", "mixes formats"),
    ("more.csv.bz2", "BZh9", "bzip2"),
])
def test_directory_with_another_format_is_rejected(dfamin, data_directory, name, text, message):
    write_text(data_directory / name, text)
    assert message in dfamin.run("info", data_directory, exit_code=2).stderr


@pytest.mark.parametrize("name, content", [
    ("more.zip", b"PK\3\4\0"),
    ("more.parquet", b"PAR1\0"),
    ("more.tar", b"more.csv\0\0"),
    ("more.tar.gz", gzip.compress(b"more.csv\0\0", mtime=0)),
    ("more.json", b'{"source": 0}'),
    ("part-00001", b""),
    ("part-00002", gzip.compress(THIRD_SYMBOL.encode(), mtime=0)[:-4]),
    ("part-00003", THIRD_SYMBOL.encode("utf-16-le")),
    (".more.zip", b"PK\3\4\0"),
    (".staging/more.csv", THIRD_SYMBOL.encode()),
    ("other.syms", b"x 1\ny 2\n"),
])
def test_directory_skips_no_unknown_file(dfamin, data_directory, name, content):
    write_text(data_directory / name, "").write_bytes(content)
    assert name.split("/")[0] in dfamin.run("info", data_directory, exit_code=2).stderr


@pytest.mark.parametrize("create_entry", [os.mkfifo, lambda path: path.symlink_to("absent")])
def test_directory_skips_no_pipe_or_broken_link(dfamin, data_directory, create_entry):
    create_entry(data_directory / "more")
    assert "data/more" in dfamin.run("info", data_directory, exit_code=2).stderr


def test_directory_of_parts_skips_hidden_files_and_needs_a_part(dfamin, load_files, tmp_path):
    directory = write_text(tmp_path / "parts/.incomplete.dfa", "DFA").parent
    assert "directory has no" in dfamin.run("info", directory, exit_code=2).stderr
    write_table(directory / "a.dfa", ROWS)
    assert load_files(directory) == (ROWS, 0)


def test_earlier_output_does_not_hide_the_text_in_its_directory(dfamin, data_directory):
    arguments = ["minimize", data_directory, "-o", data_directory / "minimal.dfa"]
    dfamin.run(*arguments)
    assert "mixes formats" in dfamin.run(*arguments, exit_code=2).stderr


def test_wildcard_may_match_markers_and_symbol_tables(load_files, data_directory):
    write_text(data_directory / "_SUCCESS", "")
    write_text(data_directory / "edges.csv.syms", "x 1\ny 2\n")
    assert load_files(*data_directory.iterdir()) == (ROWS, 0)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be"])
def test_text_of_a_spreadsheet_is_an_edge_list(load_files, tmp_path, encoding):
    paths = [tmp_path / "edges.txt", tmp_path / "labels.txt"]
    for path, text in zip(paths, [EDGES + "0,0,1\n" * 50_000, LABELS]):
        path.write_bytes(("\ufeff" + text.replace(",", "\t").replace("\n", "\r\n")).encode(encoding))
    assert load_files(*paths) == (ROWS, 0)


def compress_zstd(content):
    """Returns a frame with one raw block of fewer than 256 bytes."""
    block_header = (len(content) << 3 | 1).to_bytes(3, "little")
    return b"\x28\xb5\x2f\xfd\x20" + bytes([len(content)]) + block_header + content


# The first half of each is a valid file by itself.
HALVES = {
    "att": (b"0 1 1\n1\n", b"1 0 2\n"),
    "edges": (struct.pack("<8sIIQQQQ16x4I", b"DFAEDGES", 1, 1, 1, 0, 0, 1, 7, 0, 0, 0), bytes(12)),
    "dfa": (struct.pack("<8sIIQQQQ16x2I", b"DFATABLE", 1, 1, 1, 0, 0, 1, 7, 0), b""),
}


@pytest.mark.parametrize("suffix, compress", [("gz", gzip.compress), ("zst", compress_zstd)])
@pytest.mark.parametrize("extension", HALVES)
def test_compressed_file_is_read_only_if_it_is_whole(dfamin, tmp_path, extension, suffix, compress):
    plain_path, path = tmp_path / f"plain.{extension}", tmp_path / f"input.{extension}.{suffix}"
    first, second = map(compress, HALVES[extension])
    plain_path.write_bytes(b"".join(HALVES[extension]))
    path.write_bytes(first + second)
    assert dfamin.run_json("info", path) == dfamin.run_json("info", plain_path)
    truncations = [(first + second)[:size] for size in range(len(first + second)) if size != len(first)]
    for content in [*truncations, first + b"?" + second[1:], first + bytes(len(second)),
                    first + second + b"\n", first + second + b"trailing text"]:
        path.write_bytes(content)
        assert str(path) in dfamin.run("info", path, exit_code=2).stderr


def test_zeroed_end_of_a_long_text_file_is_not_a_symbol(dfamin, tmp_path):
    path = write_text(tmp_path / "input.att", "0 0 a\n" * 50_000 + "0 1 b" + "\0" * 100)
    assert "line 50001: file is binary" in dfamin.run("info", path, exit_code=2).stderr


def test_text_under_the_name_of_a_part_gets_a_remedy(dfamin, tmp_path):
    path = write_text(tmp_path / "rules.dfa", "0 1 1\n1\n")
    assert "rename it to .att" in dfamin.run("info", path, exit_code=2).stderr


def test_pipe_keeps_its_format_and_creates_no_file(tmp_path, table_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    table = table_path.read_bytes()
    for content, expected in [(table, table), (gzip.compress(b"0 1 7\n1\n"), b"0\t1\t7\t7\n1\n")]:
        process = run_pipe(content, "minimize", "-", "-o", "-")
        assert (process.returncode, process.stdout) == (0, expected)
        assert b"minimal_state_count: 3" in process.stderr
    assert list(tmp_path.iterdir()) == [table_path]


def test_empty_pipe_is_not_the_empty_language():
    process = run_pipe(b"", "minimize", "-", "-o", "-")
    assert (process.returncode, process.stderr) == (2, b"dfamin: standard input is empty\n")


@pytest.mark.parametrize("names, message", [
    (["out.fst"], "cannot write .fst"),
    (["out.JSON.zst"], "cannot write .json.zst"),
    (["out.dfa.gz"], "cannot write .dfa.gz"),
    (["out.dfa", "states.csv"], "state map is raw"),
    (["out.csv", "out.labels.csv"], "two outputs"),
    (["out.att", "out.att.syms"], "two outputs"),
    (["-", "-"], "two outputs"),
    (["out.dfa", "input.dfa"], "would replace this input"),
])
def test_misleading_output_paths_are_rejected(dfamin, tmp_path, table_path, monkeypatch, names, message):
    monkeypatch.chdir(tmp_path)
    options = [word for pair in zip(["-o", "--state-map"], names) for word in pair]
    assert message in dfamin.run("minimize", table_path, *options, exit_code=2).stderr
    assert list(tmp_path.iterdir()) == [table_path]


def test_companion_files_do_not_replace_inputs(dfamin, tmp_path):
    paths = [write_text(tmp_path / "edges.csv", EDGES), write_text(tmp_path / "a.labels.csv", LABELS)]
    assert "replace this input" in dfamin.run("convert", *paths, "-o", tmp_path / "a.csv", exit_code=2).stderr
    table = write_text(tmp_path / "a.att.syms", "x 1\ny 9000\n")
    options = ["--symbol-table", table, "-o", tmp_path / "a.att"]
    assert "replace this input" in dfamin.run("convert", *paths, *options, exit_code=2).stderr


@pytest.mark.parametrize("name, magic", [
    ("out", b"DFATABLE"), ("out.tmp", b"DFATABLE"), ("out.EDGES", b"DFAEDGES"),
    ("out.att.ZST", b"\x28\xb5\x2f\xfd"),
])
def test_extension_selects_the_content_in_any_case(dfamin, load_files, tmp_path, table_path, name, magic):
    dfamin.run("convert", table_path, "-o", tmp_path / name)
    assert (tmp_path / name).read_bytes().startswith(magic)
    assert load_files(tmp_path / name) == read_table(table_path)


@pytest.mark.parametrize("mode", [0o600, 0o664])
def test_replaced_files_keep_their_mode_and_group(dfamin, tmp_path, table_path, mode):
    paths = [write_text(tmp_path / name, "old") for name in ["out.csv", "out.labels.csv", "out.map"]]
    group = 12345 if os.geteuid() == 0 else os.getegid()
    for path in paths:
        os.chown(path, -1, group)
        path.chmod(mode)
    dfamin.run("minimize", table_path, "-o", paths[0], "--state-map", paths[2])
    for path in paths:
        assert path.read_bytes() != b"old"
        assert (stat.S_IMODE(path.stat().st_mode), path.stat().st_gid) == (mode, group)
