"""A fault in code that the verifier shares with the producer of the result must not yield a result."""

import itertools
import re

import pytest
from support import local_cluster
from support.local_cluster import PROJECT_DIRECTORY, CommandRunner
from support.mutant_binary import MUTANT_VARIABLE, Mutant, build_mutant_binary

LOCAL_MUTANTS = [
    Mutant("unpacked_target", "rows/unpack_rows.cpp", "if (has_labels) table[",
           "if (has_labels && row == 7) targets[row * stride + 5] ^= 1;", r"out\.dfa: digest is"),
    Mutant("decoded_target", "rows/row_codec.cpp", "require(packed.patch_targets.size() ==",
           "packed.patch_targets.back() /= 2;", "the stored input has checksum|and its members"),
    Mutant("packed_label", "rows/row_packer.cpp", "pack_targets(rows, nullptr,",
           "packed.labels[0] ^= 1;", "the stored input has checksum"),
    Mutant("decoded_record", "base/record_codec.cpp", "return std::move(words)",
           "if (word_count == 1) std::ranges::replace(words, 5000U, 4999U);", "wrong numbering"),
    Mutant("written_state_map", "automaton/state_map_writer.cpp", "digest_ += digest_state_map(",
           "records[0] ^= std::byte{1};", r"out\.map: digest is"),
    Mutant("block_count", "refine/rounds/round_sequence.cpp", "if (progress.block_count + new_block_count >",
           "if (new_block_count == 0) new_block_count = 4096;", r"round \d+ adds 4096 blocks"),
]
CLUSTER_MUTANTS = [
    Mutant("swapped_keys", "shard/lookup_plan.cpp", "return values;\n}\n\n/// Like list_distinct_keys",
           "if (auto* key = std::ranges::find(values, 5000U); key + 1 < values.end() && key[1] == 5001) "
           "std::swap(key[0], key[1]);", "a lookup has no request"),
    Mutant("changed_reply", "collective/remote_calls.cpp", "append_sized_bytes(replies, *reply);",
           "if (request.size() > 100) const_cast<std::byte&>((*reply)[reply->size() - 9]) ^= std::byte{1};",
           "a lookup returned other values|has target"),
]
# On a saturated machine, minimize would use one thread, with which `decoded_record` corrupts no message.
IDLE_MACHINE = Mutant("decoded_record", "base/machine.cpp", "double load_average = 0;", "return false;", "")


@pytest.fixture(scope="module")
def mutant_binary(tmp_path_factory):
    mutants = [*LOCAL_MUTANTS, *CLUSTER_MUTANTS, IDLE_MACHINE]
    return build_mutant_binary(mutants, tmp_path_factory.mktemp("mutants"))


@pytest.mark.compute_bound
def test_mutants_yield_no_result(mutant_binary, small_input, start_cluster, monkeypatch, tmp_path):
    """One test, because each test process would build the binary again."""
    monkeypatch.setattr(local_cluster, "BINARY", mutant_binary)
    arguments = ["minimize", small_input, "-o", tmp_path / "out.dfa", "--state-map", tmp_path / "out.map"]
    for mutant, options in itertools.product(LOCAL_MUTANTS, [[], ["--threads", 2]]):
        monkeypatch.setenv(MUTANT_VARIABLE, mutant.name)
        process = CommandRunner().run(*arguments, *options, exit_code=None)
        assert process.returncode > 0 and re.search(mutant.expected_error, process.stderr), mutant.name
        assert not list(tmp_path.iterdir())

    for mutant in CLUSTER_MUTANTS:
        monkeypatch.setenv(MUTANT_VARIABLE, mutant.name)
        cluster = start_cluster(2)
        status = cluster.run_json("submit", "job", small_input, "--workers", 2, "--wait", exit_code=None)
        assert status["state"] == "failed" and re.search(mutant.expected_error, status["reason"]), status

    monkeypatch.setenv(MUTANT_VARIABLE, "none")
    CommandRunner().run(*arguments)


def test_every_shared_header_is_documented():
    page = (PROJECT_DIRECTORY / "docs/design/verification.md").read_text()
    headers = {header for path in (PROJECT_DIRECTORY / "src/verify").rglob("*.*")
               for header in re.findall(r'#include "((?!verify/).*)"', path.read_text())}
    assert headers and {header for header in headers if f"`{header}`" not in page} == set()
