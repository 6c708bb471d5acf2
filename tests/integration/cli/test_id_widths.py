"""Version 2 parts, parts of automata with over 2^32 states, and the engine with 64-bit IDs."""

import gzip
import random
import signal
import struct
from dataclasses import dataclass

import pytest
from support.job_steps import get_lowest_resumed_round, list_fault_causes
from support.local_cluster import wait_until
from support.pause_points import JobPause
from support.small_automata import HEADER, read_table
from xxhash import xxh3_64_intdigest

MAX_VERSION_1_STATE_COUNT = 2**32 - 2
ID_CODES = {1: "I", 2: "Q"}


@dataclass
class Part:
    state_count: int
    first_state: int
    rows: list
    start_state: int = 0

    def get_symbol_count(self):
        return len(self.rows[0]) - 1

    def get_version(self):
        return 1 if self.state_count <= MAX_VERSION_1_STATE_COUNT else 2

    def encode_header(self, magic, version):
        return HEADER.pack(magic, version, self.get_symbol_count(), self.state_count, self.start_state,
                           self.first_state, len(self.rows))

    def encode_rows(self, version):
        return [struct.pack(f"<I{self.get_symbol_count()}{ID_CODES[version]}", *row) for row in self.rows]

    def encode_table(self, version):
        return self.encode_header(b"DFATABLE", version) + b"".join(self.encode_rows(version))

    def encode_edge_list(self, version, is_shuffled=False):
        record = struct.Struct("<{0}I{0}".format(ID_CODES[version]))
        records = [record.pack(state, symbol, target) for state, row in enumerate(self.rows, self.first_state)
                   for symbol, target in enumerate(row[1:])]
        if is_shuffled:
            random.Random(1).shuffle(records)
        labels = [struct.pack("<I", row[0]) for row in self.rows]
        return b"".join([self.encode_header(b"DFAEDGES", version), *labels, *records])

    def compute_digest_share(self):
        share = xxh3_64_intdigest(self.encode_header(b"DFATABLE", 1)[12:32]) if self.first_state == 0 else 0
        for state, row in enumerate(self.encode_rows(self.get_version()), self.first_state):
            term = xxh3_64_intdigest(row, seed=state)
            is_rehashed = self.get_symbol_count() in (2, *range(1, 60, 2))
            share += xxh3_64_intdigest(struct.pack("<QQ", term, state)) if is_rehashed else term
        return f"{share % 2**64:016x}"


def make_part(state_count, first_state, row_count, symbol_count):
    generator = random.Random(state_count)
    rows = [(generator.choice([0, 2**32 - 1]), state_count - 1,
             *(generator.randrange(state_count) for _ in range(symbol_count - 1))) for _ in range(row_count)]
    return Part(state_count, first_state, rows, start_state=state_count - 1)


def write_bytes(path, content):
    path.write_bytes(content)
    return path


def write_encodings(directory, part, version):
    return [write_bytes(directory / "part.dfa", part.encode_table(version)),
            write_bytes(directory / "sorted.edges", part.encode_edge_list(version)),
            write_bytes(directory / "shuffled.edges", part.encode_edge_list(version, is_shuffled=True))]


def test_version_2_of_a_small_automaton_converts_to_version_1(dfamin, tmp_path):
    part = make_part(5000, 0, 5000, symbol_count=3)
    for path in write_encodings(tmp_path, part, version=2):
        report = dfamin.run_json("convert", path, "-o", tmp_path / "out.dfa")
        assert report["digest"] == part.compute_digest_share()
        assert (tmp_path / "out.dfa").read_bytes() == part.encode_table(version=1)


@pytest.mark.parametrize("symbol_count", [1, 4, 64])
@pytest.mark.parametrize(("state_count", "first_state"), [
    (2**32 - 2, 2**32 - 5002), (2**32 - 1, 2**32 - 5001), (2**33, 0), (2**33, 2**32 - 2500),
    (2**40, 2**40 - 5000)])
def test_info_reads_a_part_of_a_large_automaton(dfamin, tmp_path, state_count, first_state, symbol_count):
    part = make_part(state_count, first_state, 5000, symbol_count)
    for path in write_encodings(tmp_path, part, version=2):
        report = dfamin.run_json("info", path)
        assert (report["state_count"], report["start_state"], report["first_state"]) == (
            state_count, state_count - 1, first_state)
        assert report["digest_share"] == part.compute_digest_share()


@pytest.mark.parametrize("state_count", [300, 2**33])
def test_target_is_checked_with_all_its_bits(dfamin, tmp_path, state_count):
    part = make_part(state_count, 0, 300, symbol_count=2)
    part.rows[7] = (0, 1, 2**34 + 5)
    for path in write_encodings(tmp_path, part, version=2):
        assert f"state 7: target on symbol 1 is {2**34 + 5}," in dfamin.run("info", path, exit_code=2).stderr


def test_source_is_checked_with_all_its_bits(dfamin, tmp_path):
    content = make_part(300, 0, 300, symbol_count=2).encode_edge_list(2)
    content += struct.pack("<QIQ", 2**32 + 7, 0, 299)
    process = dfamin.run("info", write_bytes(tmp_path / "part.edges", content), exit_code=2)
    assert f"state {2**32 + 7}: source is outside the part" in process.stderr


def test_truncated_version_2_is_refused(dfamin, tmp_path):
    for path in write_encodings(tmp_path, make_part(2**33, 2**32, 10, symbol_count=2), version=2):
        path.write_bytes(path.read_bytes()[:-4])
        assert "truncated" in dfamin.run("info", path, exit_code=2).stderr


@pytest.mark.parametrize(("version", "state_count"), [(1, 2**32 - 1), (2, 2**40 + 1)])
def test_state_count_must_fit_the_version(dfamin, tmp_path, version, state_count):
    path = write_bytes(tmp_path / "part.dfa", Part(state_count, 0, [(0, 0)]).encode_table(version))
    assert f"state_count is {state_count}, expected 1 to" in dfamin.run("info", path, exit_code=2).stderr


def test_job_beyond_the_memory_is_refused_with_the_figures(cluster, job_name, tmp_path):
    path = write_bytes(tmp_path / "part.dfa", Part(2**40, 0, [(0, 0)]).encode_table(2))
    assert "1,099,511,627,776 states alone" in cluster.run("upload", job_name, path, exit_code=1).stderr
    cluster.run("status", job_name, exit_code=2)
    compressed = tmp_path / "whole.dfa.gz"  # Its size does not reveal that it has no rows.
    compressed.write_bytes(gzip.compress(HEADER.pack(b"DFATABLE", 2, 1, 2**40, 0, 0, 2**40)))
    process = cluster.run("minimize", compressed, "-o", tmp_path / "out.dfa", exit_code=1)
    assert "1,099,511,627,776 states need over" in process.stderr


def test_estimate_counts_64_bit_ids_and_the_remaining_doublings(dfamin, tmp_path):
    def estimate_cluster(state_count, node_count, *options, family="product"):
        path = tmp_path / "part.dfa"
        dfamin.run("generate", family, "--states", state_count, "--part", "50001/100000", "-o", path)
        return dfamin.run_json("estimate", path, "--nodes", node_count, "--memory-mib", 8192, *options)

    narrow, wide = (estimate_cluster(2_000_000_000, 200, "--id-bits", bits) for bits in (32, 64))
    assert narrow["memory_bytes_per_node"] < wide["memory_bytes_per_node"]
    assert narrow["remaining_doubling_count"] == 3
    assert estimate_cluster(16_000_000_000, 200)["remaining_doubling_count"] == 0
    assert estimate_cluster(16_000_000_000, 200, family="ids")["remaining_doubling_count"] == 0
    assert estimate_cluster(16_000_000_000, 100)["remaining_doubling_count"] is None


def run_minimize(dfamin, directory, *arguments):
    """Returns the report, the output and the state map."""
    paths = [directory / "local.dfa", directory / "local.map"]
    report = dfamin.run_json("minimize", *arguments, "-o", paths[0], "--state-map", paths[1])
    return report, *(path.read_bytes() for path in paths)


def download_files(cluster, job_name, directory):
    paths = [directory / "job.dfa", directory / "job.map"]
    cluster.run("download", job_name, "-o", paths[0], "--state-map", paths[1])
    return [path.read_bytes() for path in paths]


@pytest.mark.parametrize("generator_options", [
    ["ids"], ["ids", "--numbering", "sharded"], ["random", "--symbols", 70], ["mixed", "--depth", 3000]])
def test_minimize_gives_one_result_for_both_widths(dfamin, tmp_path, generator_options):
    dfamin.run("generate", *generator_options, "--states", 60_000, "-o", tmp_path / "in.dfa")
    expected_report, *expected_files = run_minimize(dfamin, tmp_path, tmp_path / "in.dfa")
    report, *files = run_minimize(dfamin, tmp_path, tmp_path / "in.dfa", "--id-bits", 64)
    assert (expected_report["id_bits"], report["id_bits"]) == (32, 64)
    for name in ["digest", "numbering_digest", "round", "attempt"]:
        assert report[name] == expected_report[name]
    assert files == expected_files


def test_job_takes_a_mix_of_versions(cluster, job_name, small_input, complete_job, tmp_path):
    rows, start_state = read_table(small_input)
    parts = [Part(len(rows), first, rows[first:end], start_state)
             for first, end in [(0, 1000), (1000, 3001), (3001, len(rows))]]
    contents = {"a.dfa": parts[0].encode_table(2), "b.edges": parts[1].encode_edge_list(2, is_shuffled=True),
                "c.dfa": parts[2].encode_table(1)}
    paths = [write_bytes(tmp_path / name, content) for name, content in contents.items()]
    status = cluster.run_json("submit", job_name, *paths, "--wait")
    assert status["input_digest"] == complete_job["input_digest"]
    assert status["digest"] == complete_job["digest"]


def test_job_keeps_64_bit_ids_across_a_recovery(start_cluster, small_input, tmp_path):
    cluster = start_cluster(3)
    with JobPause("job", min_round=3, is_save=True) as pause:
        cluster.run("submit", "job", small_input, "--workers", 3, "--id-bits", 64)
        paused = pause.wait_until_reached(cluster)
        cluster.signal_node(paused["workers"][0], signal.SIGKILL)
        wait_until(lambda: list_fault_causes(cluster.run_json("status", "job"), paused))
    status = cluster.run_json("wait", "job")
    expected_report, *expected_files = run_minimize(cluster, tmp_path, small_input)
    assert (status["id_bits"], status["attempt"]) == (64, 1)
    assert get_lowest_resumed_round(status, paused) >= 3
    assert status["numbering_digest"] == expected_report["numbering_digest"]
    assert download_files(cluster, "job", tmp_path) == expected_files
