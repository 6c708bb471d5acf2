"""Shard files on one machine, against reference_shards.py."""

import gzip
import random
import struct
import subprocess
from dataclasses import replace

import pytest
from support.local_cluster import BINARY, TIMEOUT_SECONDS
from support.reference_shards import (MAX_ID, SHARD_HEADER, Records, decode_shard, encode_shard,
                                      minimize_rows, sum_digest_shares, write_shards)
from support.sample_shards import COMPLETE, WIDE_ID, WIDE_NAME, make_random_records
from support.small_automata import ROWS, read_table, write_table


def compress_content(content):
    return subprocess.run(["zstd", "-c"], input=content, capture_output=True, check=True).stdout


def check_commands(dfamin, tmp_path, records, inputs, digest):
    rows, start_state = records.build_automaton()
    minimal_rows, minimal_start_state, blocks = minimize_rows(rows, start_state)
    output, state_map, table = tmp_path / "output.dfa", tmp_path / "states.map", tmp_path / "labels.csv"

    report = dfamin.run_json("info", *inputs)
    assert (report["state_count"], report["symbol_count"], report["start_id"], report["digest"]) == (
        len(rows), records.symbol_count, records.start_id, digest)

    dfamin.run("convert", *inputs, "-o", output, "--output-label-table", table, "--threads", 1)
    assert read_table(output) == (rows, start_state)
    assert table.read_text() == records.format_label_table()
    table.unlink()

    report = dfamin.run_json("minimize", *inputs, "-o", output, "--state-map", state_map, "--threads", 4,
                             "--output-label-table", table)
    assert read_table(output) == (minimal_rows, minimal_start_state)
    assert list(struct.iter_unpack("<QQ", state_map.read_bytes())) == [
        (state_id, blocks.get(state, MAX_ID)) for state, state_id in enumerate(records.list_ids())]
    assert table.read_text() == records.format_label_table()
    assert (report["input_digest"], report["digest"]) == (digest, dfamin.run_json("info", output)["digest"])
    dfamin.run("verify", "--input", *inputs, "--output", output)


@pytest.mark.parametrize("seed", range(40))
def test_small_inputs_agree_with_the_reference(dfamin, tmp_path, seed):
    generator = random.Random(seed)
    records = make_random_records(generator, generator.randint(1, 30), generator.randint(1, 4),
                                  flags=seed % 2)
    paths = write_shards(tmp_path / "input", records, generator.randint(1, 6), generator)
    check_commands(dfamin, tmp_path, records, generator.sample(paths, len(paths)), sum_digest_shares(paths))


@pytest.mark.parametrize("shard_count, flags, compress",
                         [(1, 0, bytes), (1, 1, compress_content), (7, 1, bytes),
                          (3, 0, compress_content), (2, 0, gzip.compress)])
def test_threads_share_large_files(dfamin, tmp_path, shard_count, flags, compress):
    generator = random.Random(shard_count)
    records = make_random_records(generator, 30_000, 8, flags)
    paths = write_shards(tmp_path / "input", records, shard_count, generator)
    digest = sum_digest_shares(paths)
    for path in paths:
        path.write_bytes(compress(path.read_bytes()))
    (tmp_path / "input/.unfinished.shard").write_text("DFA")
    check_commands(dfamin, tmp_path, records, [tmp_path / "input"], digest)


@pytest.mark.parametrize("records", [
    Records(1, 0, 1),
    Records(4096, MAX_ID, 1, [(MAX_ID, 0)], [(MAX_ID, 4095, 0)]),
    replace(COMPLETE, flags=1),
    replace(COMPLETE, flags=1, start_id=8),
    replace(COMPLETE, flags=1, matches=[(7, 5), (99, 2), (99, 5), (100, 2)]),
], ids=["no-record", "largest-alphabet", "no-dead-state", "start-in-no-record", "unreachable-rule-sets"])
def test_degenerate_inputs_agree_with_the_reference(dfamin, tmp_path, records):
    paths = write_shards(tmp_path / "input", records, 2, random.Random(0))
    check_commands(dfamin, tmp_path, records, paths, sum_digest_shares(paths))


def test_wide_engine_writes_the_same_state_map(dfamin, tmp_path):
    generator = random.Random(0)
    paths = write_shards(tmp_path / "input", make_random_records(generator, 500, 2, 1), 2, generator)
    for bits in (32, 64):
        dfamin.run("minimize", *paths, "-o", tmp_path / "a.dfa", "--state-map", tmp_path / f"{bits}.map",
                   "--id-bits", bits)
    assert (tmp_path / "32.map").read_bytes() == (tmp_path / "64.map").read_bytes()


@pytest.mark.parametrize("compress", [bytes, compress_content])
def test_standard_input_is_one_of_the_shards(tmp_path, compress):
    first, second = write_shards(tmp_path / "input", COMPLETE, 2, random.Random(0))
    process = subprocess.run([BINARY, "convert", first, "-", "-o", tmp_path / "a.dfa", "--output-label-table",
                              "-"],
                             input=compress(second.read_bytes()), capture_output=True,
                             timeout=TIMEOUT_SECONDS)
    assert (process.returncode, process.stdout.decode()) == (0, COMPLETE.format_label_table())
    assert read_table(tmp_path / "a.dfa") == COMPLETE.build_automaton()


def test_info_reports_the_share_of_one_file_but_requires_a_whole_directory(dfamin, tmp_path):
    first, second = write_shards(tmp_path / "input", COMPLETE, 2, random.Random(0))
    report = dfamin.run_json("info", second)
    assert (report["shard_index"], report["digest_share"]) == (1, sum_digest_shares([second]))
    assert "digest" not in report
    first.unlink()
    assert "shard_index 0 is missing" in dfamin.run("info", tmp_path / "input", exit_code=2).stderr
    assert "shard_index 0 is missing" in dfamin.run("minimize", second, "-o", tmp_path / "a.dfa",
                                                    exit_code=2).stderr


def encode_second(**changes):
    """Returns shard 1 of 3, which adds nothing to COMPLETE without `changes`."""
    return encode_shard(replace(COMPLETE, **changes), 1, 3)


def patch_second(offset, value, layout="<I"):
    content = bytearray(encode_second())
    struct.pack_into(layout, content, offset, value)
    return bytes(content)


INVALID_SHARDS = [
    (None, "shard_index 1 is missing: the input has 2 of shard_count 3 files"),
    (encode_shard(COMPLETE, 2, 3), "shard_index 2 is repeated"),
    (b"", "1.shard: header is truncated to 0 bytes"),
    (encode_second()[:5], "1.shard: header is truncated to 5 bytes"),
    (encode_second()[:-20], "1.shard: shard_index 1 is truncated to 136 bytes, expected 156"),
    (encode_second() + b"\0", "1.shard: shard_index 1 has 157 bytes, expected 156"),
    (gzip.compress(encode_second()[:-1]), "1.shard: shard_index 1 is truncated to 155 bytes"),
    (gzip.compress(encode_second() + b"\0"), "1.shard: shard_index 1 has 157 bytes"),
    (gzip.compress(encode_second())[:-1], "1.shard: compressed stream is truncated"),
    (gzip.compress(patch_second(40, 2**50, "<Q")), "1.shard: shard_index 1 is truncated to 156 bytes"),
    (patch_second(40, 2**62 + 4, "<Q"), "1.shard: transition_count is 4611686018427387908"),
    (patch_second(32, 2**62 + 1, "<Q"), "1.shard: match_count is 4611686018427387905"),
    (patch_second(0, 0), "1.shard: not a shard file"),
    (patch_second(8, 2), "1.shard: version is 2, expected 1"),
    (patch_second(12, 0), "1.shard: symbol_count is 0"),
    (patch_second(12, 4097), "1.shard: symbol_count is 4097"),
    (patch_second(16, 3), "1.shard: shard_index is 3, expected 0 to 2"),
    (patch_second(20, 0), "1.shard: shard_count is 0"),
    (patch_second(20, 4), "1.shard: shard_count is 4, but that of"),
    (patch_second(60, 1), "1.shard: reserved header bytes"),
    (encode_second(flags=2), "1.shard: flags is 2, expected 0 to 1"),
    (encode_second(flags=1), "1.shard: flags is 1, but that of"),
    (encode_second(symbol_count=3), "1.shard: symbol_count is 3, but that of"),
    (encode_second(start_id=7), "1.shard: start_id is 7, but that of"),
    (encode_second(transitions=[(WIDE_ID, 2, 7)]), f"1.shard: state {WIDE_NAME}: symbol is 2"),
    (encode_second(transitions=[(WIDE_ID, 1, 7)]),
     f"1.shard: state {WIDE_NAME}: conflict on symbol 1: target is 7, but another record has {WIDE_NAME}"),
    (encode_second(transitions=[(MAX_ID, 0, 7)]),
     f"state {MAX_ID} (0x{MAX_ID:x}): transition on symbol 1 is missing"),
    (encode_second(matches=[(0, 1)]),
     "state 0: transition on symbol 0 is missing from all shards (2 missing"),
]


@pytest.mark.parametrize("content, message", INVALID_SHARDS, ids=range(len(INVALID_SHARDS)))
def test_invalid_input_is_named(dfamin, tmp_path, content, message):
    (directory := tmp_path / "input").mkdir()
    for index in (0, 2):
        (directory / f"{index}.shard").write_bytes(encode_shard(COMPLETE, index, 3))
    if content is not None:
        (directory / "1.shard").write_bytes(content)
    assert message in dfamin.run("info", directory, exit_code=2).stderr
    assert message in dfamin.run("minimize", directory, "-o", tmp_path / "a.dfa", "--output-label-table",
                                 tmp_path / "labels.csv", exit_code=2).stderr
    assert list(tmp_path.iterdir()) == [directory]


@pytest.fixture
def shard_path(tmp_path):
    return write_shards(tmp_path / "input", COMPLETE, 1, random.Random(0))[0]


def test_shards_and_parts_do_not_mix(dfamin, shard_path):
    write_table(shard_path.with_name("a.dfa"), ROWS)
    assert "a part and a shard file" in dfamin.run("info", shard_path.parent, exit_code=2).stderr


def test_input_beyond_the_memory_is_refused_by_its_header(dfamin, tmp_path):
    with open(path := tmp_path / "sparse.shard", "wb") as file:
        file.write(SHARD_HEADER.pack(b"DFASHARD", 1, 1, 0, 1, 0, 0, 4 * 10**11, 0))
        file.truncate(SHARD_HEADER.size + 20 * 4 * 10**11)
    message = dfamin.run("info", path, exit_code=1).stderr
    path.unlink()
    assert "out of memory: shards with 400G transitions" in message and "but this machine has" in message


@pytest.mark.parametrize("command", ["minimize", "convert"])
def test_rule_ids_are_never_lost_silently(dfamin, tmp_path, shard_path, command):
    output = ["-o", tmp_path / "a.dfa"]
    assert "--output-label-table" in dfamin.run(command, shard_path, *output).stderr
    assert dfamin.run(command, shard_path, *output, "--output-label-table", tmp_path / "a.csv").stderr == ""
    assert "input has no rule IDs" in dfamin.run(command, tmp_path / "a.dfa", "-o", tmp_path / "b.dfa",
                                                 "--output-label-table", tmp_path / "b.csv",
                                                 exit_code=2).stderr


@pytest.mark.parametrize("output, table", [("a.csv", "a.csv"), ("a.csv", "a.labels.csv"), ("a.dfa", "a.json"),
                                           ("a.dfa", "absent/a.csv"), ("a.shard", "a.csv"),
                                           ("a.dfz.zst", "a.csv")])
def test_unusable_outputs_are_refused(dfamin, tmp_path, shard_path, output, table):
    dfamin.run("convert", shard_path, "-o", tmp_path / output, "--output-label-table", tmp_path / table,
               exit_code=2)
    assert list(tmp_path.iterdir()) == [shard_path.parent]


@pytest.mark.parametrize("rows, start_state, reason", [
    ([(2, 0, 0), (0, 0, 1)], 1, "the word [0] gives label 1 in the input and 2"),
    ([(0, 1, 0), (1, 1, 1)], 0, "input state 7 is output state 1, expected 0"),
])
def test_verify_explains_wrong_output(dfamin, tmp_path, shard_path, rows, start_state, reason):
    output = write_table(tmp_path / "output.dfa", rows, start_state)
    assert reason in dfamin.run("verify", "--input", shard_path, "--output", output, exit_code=1).stderr


@pytest.mark.parametrize("family, state_count, shard_count",
                         [("ids", 5000, 3), ("sink", 3001, 7), ("cycle", 3, 5)])
def test_generated_shards_stand_for_the_generated_table(dfamin, tmp_path, family, state_count, shard_count):
    options = [family, "--states", state_count, "--symbols", 16]
    (directory := tmp_path / "input").mkdir()
    paths = [directory / f"{index}.shard" for index in range(shard_count)]
    for index, path in enumerate(paths):
        part = ["--part", f"{index}/{shard_count}"]
        report = dfamin.run_json("generate", *options, *part, "-o", path)
        assert report["digest_share"] == sum_digest_shares([path])
        assert {target >> 40 for _, _, target in decode_shard(path.read_bytes()).transitions} <= {index}
        assert dfamin.run_json("generate", *options, *part, "-o", tmp_path / "a.shard.zst") == report
        assert subprocess.check_output(["zstd", "-dc", tmp_path / "a.shard.zst"]) == path.read_bytes()
    shards = [decode_shard(path.read_bytes()) for path in paths]
    records = replace(shards[0], matches=[match for shard in shards for match in shard.matches],
                      transitions=[transition for shard in shards for transition in shard.transitions])

    dfamin.run("generate", *options, "-o", tmp_path / "table.dfa")
    rows, start_state = read_table(tmp_path / "table.dfa")
    ranks = {label: rank for rank, label in enumerate(sorted({0, *(row[0] for row in rows)}))}
    assert records.build_automaton() == ([(ranks[row[0]], *row[1:]) for row in rows], start_state)
    result = dfamin.run_json("minimize", directory, "-o", tmp_path / "output.dfa")
    assert result["minimal_state_count"] == report["minimal_state_count"]
