"""An unset shell variable turns `--option=$VALUE` into `--option=`."""

import re

import pytest
from support.small_automata import write_table


def test_empty_value_does_not_take_the_next_argument(dfamin, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    path = write_table(tmp_path / "input.dfa", [(0, 0)])
    for arguments in (["--state-map=", "--json", path], ["--state-map=", path, path]):
        assert "value is empty" in dfamin.run("minimize", "-o", "out.dfa", *arguments, exit_code=2).stderr
    assert list(tmp_path.iterdir()) == [path]
    dfamin.run("minimize", path, "-o", "out.dfa", "--state-map=map=")
    assert (tmp_path / "map=").exists()


@pytest.mark.parametrize("command", ["minimize", "verify", "generate", "info", "estimate", "convert",
                                     "create", "upload", "submit", "download", "wait", "delete",
                                     "cluster init"])
def test_every_option_refuses_an_empty_value(dfamin, command):
    help_text = dfamin.run(*command.split(), "--help").stdout
    options = re.findall(r"^  (?:-\w,)?(--[\w-]+) \S", help_text, re.MULTILINE)
    assert options
    for option in options:
        process = dfamin.run(*command.split(), f"{option}=", "ids", exit_code=2)
        assert f"{option}: value is empty" in process.stderr
