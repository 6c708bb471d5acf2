"""The formula of the digest, and the jobs that an earlier release created with another."""

import random

import pytest
from support.earlier_releases import MISSING_BINARY_MESSAGE, find_release_binary
from support.local_cluster import LocalCluster, run_program
from support.reference_digest import compute_digest
from support.small_automata import write_table

# Two states, and a row whose seeded hash for either state is that of a zero row for the other.
CANCELLING_ROWS = [
    ((0, 2), (2, 0, 2, 0)),
    ((6, 8), (126, 0, 2, 0, 6, 0)),
    ((3, 4), (7, 0, 1, 0, 3, 0, 1, 0)),
    ((5, 7), (2, 0, 2, 0, 2, 0, 6, 0, 6, 0)),
    ((8, 12), (4, 0, 4, 0, 4, 0, 12, 0, 12, 0, 12, 0)),
    ((5, 6), (3, 0, 1, 0, 1, 0, 1, 0, 3, 0, 1, 0, 1, 0, 3, 0, 1, 0, 7, 0, 1, 0)),
]


def write_colliding_tables(directory, states, row):
    zero_row = (0,) * len(row)
    state_count = max(*states, *row) + 1
    return (write_table(directory / "zero.dfa", [zero_row] * state_count),
            write_table(directory / "other.dfa",
                        [row if state in states else zero_row for state in range(state_count)]))


def test_digest_follows_the_documented_formula(dfamin, tmp_path):
    generator = random.Random(1)
    for symbol_count in range(1, 66):
        rows = [tuple(generator.choices(range(40), k=1 + symbol_count)) for _ in range(40)]
        path = write_table(tmp_path / "input.dfa", rows)
        assert dfamin.run_json("info", path)["digest"] == compute_digest(path), symbol_count


@pytest.mark.parametrize(("states", "row"), CANCELLING_ROWS)
def test_row_cannot_cancel_its_state(dfamin, tmp_path, states, row):
    first, second = write_colliding_tables(tmp_path, states, row)
    assert compute_digest(first, formula=1) == compute_digest(second, formula=1)
    assert dfamin.run_json("info", first)["digest"] != dfamin.run_json("info", second)["digest"]


def test_job_keeps_the_formula_of_its_release(dfamin, tmp_path):
    old_binary = find_release_binary("0.3.0") or pytest.skip(MISSING_BINARY_MESSAGE)
    whole, expected, output = (tmp_path / f"{name}.dfa" for name in ("whole", "expected", "output"))
    parts = [tmp_path / f"part-{index}.dfa" for index in range(3)]
    for selector, path in [("0/1", whole), *((f"{index}/3", part) for index, part in enumerate(parts))]:
        dfamin.run("generate", "random", "--states", 5000, "--symbols", 3, "--part", selector, "-o", path)
    dfamin.run("minimize", whole, "-o", expected)
    first, second = write_colliding_tables(tmp_path, *CANCELLING_ROWS[0])
    cluster = LocalCluster(tmp_path / "cluster", 1)
    try:
        for command in (["cluster", "up", "--nodes", "1", "--directory", cluster.directory],
                        ["submit", "complete", whole, "--wait"], ["submit", "colliding", first, "--wait"],
                        ["upload", "uploading", parts[0]],
                        ["cluster", "down", "--directory", cluster.directory]):
            run_program(old_binary, *command, env=cluster.environment)
        cluster.start_nodes()
        for name, formula in (("complete", 1), ("uploading", 1), ("new", 2)):
            status = cluster.run_json("submit", name, *parts, "--wait",
                                      "--expect-input-digest", compute_digest(whole, formula))
            assert status["digest"] == compute_digest(expected, formula)
            cluster.run("download", name, "-o", tmp_path / "range.csv", "--part", "1/7")
            cluster.run("download", name, "-o", output)
            assert output.read_bytes() == expected.read_bytes()
        message = cluster.run("wait", "complete", *cluster.make_digest_option(whole), exit_code=2).stderr
        assert "digest_formula 1" in message

        cluster.run("upload", "colliding", second, exit_code=2)
        for command in (["submit"], ["wait"], ["download", "-o", output]):
            cluster.run(*command, "colliding", "--expect-input-digest", compute_digest(second, 1),
                        exit_code=2)
    finally:
        cluster.stop_nodes()
