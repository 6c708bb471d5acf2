"""The symbol names that a job stores, and their local copy ./JOB.syms."""

from pathlib import Path

import pytest
from support.earlier_releases import MISSING_BINARY_MESSAGE, find_release_binary
from support.local_cluster import LocalCluster, run_program
from support.part_files import encode_table, write_parts
from support.small_automata import write_text


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_text(tmp_path / "ab.att", "0 1 a\n1 2 b\n2\n")
    write_text(tmp_path / "xy.att", "0 1 x\n1 2 y\n2\n")
    write_text(tmp_path / "numbers.att", "0 1 1\n1 2 2\n2\n")
    write_text(tmp_path / "ba.table", "<eps>\t0\nb\t1\na\t2\n")


def check_download(cluster, job_name, input_path, *options, output="output.att"):
    cluster.run("download", job_name, "-o", output, *options)
    assert cluster.run_json("verify", "--input", input_path, "--output", output)["verified"]


@pytest.mark.parametrize("names", [[b"PUT", b"GET"], [b"97", b"8364"], [b"\xe9t\xe9", b'"\\'],
                                   [b"%d" % number + b"x" * 400 for number in range(4096)]],
                         ids=["words", "code points", "not UTF-8", "larger than a transaction"])
def test_download_in_another_directory_has_the_names(cluster, job_name, tmp_path, monkeypatch, names):
    path = tmp_path / "input.att"
    path.write_bytes(b"".join(b"%d %d %s\n" % (index % 2, index % 2 + 1, name)
                              for index, name in enumerate(names)) + b"2\n")
    cluster.run("submit", job_name, path, "--wait")
    (tmp_path / "other").mkdir()
    monkeypatch.chdir(tmp_path / "other")
    for output in ("output.att", "output.dfa", "output.csv"):
        check_download(cluster, job_name, path, output=output)
    assert Path("output.dfa.syms").read_bytes() == (tmp_path / f"{job_name}.syms").read_bytes()


@pytest.mark.parametrize("command", ["upload", "submit"])
@pytest.mark.parametrize(("first", "second"), [("ab", "xy"), ("ab", "numbers"), ("numbers", "ab")])
def test_equal_rows_with_other_names_are_refused(cluster, job_name, command, first, second):
    digest_option = cluster.make_digest_option(f"{first}.att")
    assert digest_option == cluster.make_digest_option(f"{second}.att")
    cluster.run(command, job_name, f"{first}.att")
    Path(f"{job_name}.syms").unlink(missing_ok=True)
    assert "symbol names" in cluster.run(command, job_name, f"{second}.att", exit_code=2).stderr
    cluster.run("submit", job_name, *digest_option, exit_code=2)


def test_parts_of_one_job_share_their_names(cluster, job_name, tmp_path):
    unnamed, named, renamed = write_parts(
        tmp_path, [encode_table([0], state_count=3, first_state=state) for state in range(3)])
    write_text(Path(f"{named}.syms"), "<eps> 0\na 1\n")
    write_text(Path(f"{renamed}.syms"), "<eps> 0\nx 1\n")
    for path in (unnamed, named, unnamed):
        cluster.run("upload", job_name, path)
    assert "other symbol names" in cluster.run("upload", job_name, renamed, exit_code=2).stderr
    assert cluster.run_json("status", job_name)["finished_state_count"] == 2


@pytest.mark.parametrize("arguments", [["ab.att", "--symbol-table", "ba.table"], ["numbers.att"]])
def test_table_of_a_deleted_job_never_names_a_later_one(cluster, job_name, tmp_path, monkeypatch, arguments):
    table = Path(f"{job_name}.syms")
    cluster.run("submit", job_name, "ab.att")
    cluster.run("delete", job_name)
    with monkeypatch.context() as context:
        (tmp_path / "other").mkdir()
        context.chdir(tmp_path / "other")
        cluster.run("submit", job_name, "--wait",
                    *(argument if argument.startswith("-") else f"../{argument}" for argument in arguments))

    cluster.run("download", job_name, "-o", "output.att", "--symbol-table", table, exit_code=2)
    check_download(cluster, job_name, arguments[0])
    cluster.run("submit", job_name, *arguments)
    assert table.exists() == (len(arguments) > 1)
    check_download(cluster, job_name, arguments[0], *(["--symbol-table", table] if table.exists() else []))


@pytest.fixture
def upgraded_cluster(tmp_path, job_name):
    """Has a job that release 0.3.0 has computed from abcd.att."""
    old_binary = find_release_binary("0.3.0") or pytest.skip(MISSING_BINARY_MESSAGE)
    for name in ("abcd", "abce"):  # With 4 symbols, both releases compute one digest.
        write_text(Path(f"{name}.att"), "".join(f"0 1 {symbol}\n" for symbol in name) + "1\n")
    cluster = LocalCluster(tmp_path / "cluster", 1)
    try:
        for arguments in (("cluster", "up", "--nodes", "1", "--directory", cluster.directory),
                          ("submit", job_name, "abcd.att", "--wait"),
                          ("cluster", "down", "--directory", cluster.directory)):
            run_program(old_binary, *arguments, env=cluster.environment)
        cluster.start_nodes()
        yield cluster
    finally:
        cluster.stop_nodes()


def test_job_of_an_earlier_release_keeps_the_names_in_its_local_table(upgraded_cluster, job_name):
    cluster = upgraded_cluster
    assert f"{job_name}.syms" in cluster.run("download", job_name, "-o", "output.att").stderr
    cluster.run("download", job_name, "-o", job_name, exit_code=2)
    check_download(cluster, job_name, "abcd.att", "--symbol-table", f"{job_name}.syms")
    assert "other symbol names" in cluster.run("submit", job_name, "abce.att", exit_code=2).stderr
    cluster.run("submit", job_name, "abcd.att")
    check_download(cluster, job_name, "abcd.att")

    # As on the machine of an owner whose input had other names than those that the job has adopted.
    write_text(Path(f"{job_name}.syms"), "a 1\nb 2\nc 3\ne 4\n")
    cluster.run("download", job_name, "-o", "output.att", exit_code=2)
    check_download(cluster, job_name, "abce.att", "--symbol-table", f"{job_name}.syms")


@pytest.mark.parametrize(("dialect", "expected_name"), [("foma", "@_SPACE_@"), ("hfst", " ")])
def test_download_for_foma_decodes_only_escaped_names(cluster, job_name, dialect, expected_name):
    write_text(Path("input.att"), "0\t1\t@_SPACE_@\t@_SPACE_@\n1\n")
    cluster.run("submit", job_name, "input.att", "--att-dialect", dialect, "--wait")
    output = cluster.run("download", job_name, "-o", "-", "--att-dialect", "foma").stdout
    assert output.split("\t")[2] == expected_name


def test_escape_in_foma_text_is_another_name(cluster, job_name):
    for name, exit_code in ((":", 0), ("@_COLON_@", 2)):
        write_text(Path("input.att"), f"0\t1\t{name}\t{name}\n1\n")
        cluster.run("submit", job_name, "input.att", "--att-dialect", "foma", exit_code=exit_code)


def test_upload_of_the_working_directory_can_be_repeated(cluster, job_name, tmp_path, monkeypatch):
    (tmp_path / "parts").mkdir()
    monkeypatch.chdir(tmp_path / "parts")
    cluster.run("convert", "../ab.att", "-o", "part.dfa")
    cluster.run("upload", job_name, ".")
    assert Path(f"{job_name}.syms").exists()
    cluster.run("submit", job_name, ".")


def test_table_of_a_user_is_kept(cluster, job_name):
    cluster.run("submit", job_name, "xy.att")
    cluster.run("delete", job_name)
    table = write_text(Path(f"{job_name}.syms"), Path("ba.table").read_text())
    cluster.run("submit", job_name, "ab.att", "--wait")
    check_download(cluster, job_name, "ab.att")
    assert table.read_text() == Path("ba.table").read_text()


def test_job_named_like_its_input_keeps_the_table_of_that_input(cluster, job_name):
    path = f"{job_name}.dfa"
    cluster.run("convert", "ab.att", "-o", path)
    expected_table = Path(f"{path}.syms").read_text()
    cluster.run("submit", path, path, "--expect-input-digest", "0" * 16, exit_code=2)
    cluster.run("submit", path, path, "--symbol-table", write_text(Path("xy.table"), "x 1\ny 2\n"))
    assert Path(f"{path}.syms").read_text() == expected_table


def test_output_named_like_the_job_keeps_its_table(cluster, job_name):
    cluster.run("submit", job_name, "ab.att", "--wait")
    expected_table = Path(f"{job_name}.syms").read_text()
    for output in (f"{job_name}.zst", job_name):
        check_download(cluster, job_name, "ab.att", output=output)
    cluster.run("minimize", "xy.att", "-o", job_name, exit_code=2)
    assert Path(f"{job_name}.syms").read_text() == expected_table

    cluster.run("delete", job_name)
    cluster.run("submit", job_name, "xy.att", "--wait")
    assert cluster.run_json("verify", "--input", "ab.att", "--output", job_name)["verified"]
    check_download(cluster, job_name, "xy.att", output=job_name)
