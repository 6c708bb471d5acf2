"""Inputs that are chosen to collide in a hash with fixed weights. Lattice reduction found the differences."""

import json
import random

import pytest
from support.local_cluster import wait_until
from support.small_automata import HEADER, read_table, write_table

# Weighted with the symbol weights of the transition checksum, these sum to 0.
CHECKSUM_DIFFERENCES = [10, 7, -18, 3, 5, 0, -8, -7]
# Weighted with the fingerprint weights of the constant seeds 1 and 2, these sum to nearly 0.
FINGERPRINT_DIFFERENCES = [57, 15, 11, -38, 37, 31, -55, -39, 1, -45, -6, 31, -34, 2, 6, -35, -25, 49, 14, 4,
                           -49, 45, -13, -14, 22, -29, 21, -1, 19, -56, 3, 23]
# Under both seeds, multiples of this label get their block numbers in ascending order.
LABEL_STEP = 1569
MIDDLE_STATE = 64


def make_fingerprint_collision():
    """Returns a minimal automaton. Its last two states have one label, and all other labels are distinct."""
    symbol_count = len(FINGERPRINT_DIFFERENCES)
    chain = [((1 + state) * LABEL_STEP, *[state + 1] * symbol_count) for state in range(2 * MIDDLE_STATE)]
    chain[-1] = (*chain[-1][:-1], len(chain) + 1)
    return [*chain, (0, *[MIDDLE_STATE] * symbol_count),
            (0, *(MIDDLE_STATE + difference for difference in FINGERPRINT_DIFFERENCES))]


def test_fingerprint_collision_is_minimized_and_numbered_alike(cluster, job_name, tmp_path):
    rows = make_fingerprint_collision()
    input_path = write_table(tmp_path / "input.dfa", rows)

    local = cluster.run_json("minimize", input_path, "-o", tmp_path / "output.dfa")
    status = cluster.run_json("submit", job_name, input_path, "--workers", 3, "--wait")

    assert read_table(tmp_path / "output.dfa") == (rows, 0)
    for field in ("attempt", "digest", "numbering_digest"):
        assert status[field] == local[field]
    assert cluster.run_json("verify", "--input", input_path, "--output", input_path)["verified"]


def write_checksum_collision(directory, row_count=2 * MIDDLE_STATE):
    """Returns two tables of random rows with one checksum, which differ in the row of state 0."""
    generator = random.Random(1)
    rows = [tuple(generator.randrange(row_count) for _ in range(1 + len(CHECKSUM_DIFFERENCES)))
            for _ in range(1, row_count)]
    first_rows = [[MIDDLE_STATE + factor * difference for difference in CHECKSUM_DIFFERENCES]
                  for factor in (0, 1)]
    return [write_table(directory / f"input-{index}.dfa", [(0, *targets), *rows])
            for index, targets in enumerate(first_rows)]


@pytest.mark.parametrize("command", [["upload"], ["submit", "--wait"]])
def test_checksum_collision_is_different_input(cluster, job_name, tmp_path, command):
    first, second = write_checksum_collision(tmp_path)
    cluster.run(*command, job_name, first)
    assert "different input" in cluster.run(*command, job_name, second, exit_code=2).stderr
    cluster.run("upload", job_name, first)
    cluster.run("submit", job_name, first, *cluster.make_digest_option(first))


def test_resumed_upload_sends_a_segment_whose_checksum_collides(cluster, job_name, tmp_path):
    first, second = write_checksum_collision(tmp_path, row_count=50_000)
    # A wrong expectation stores every segment, but finishes no part.
    cluster.run("submit", job_name, first, "--expect-input-digest", "0" * 16, exit_code=2)
    wait_until(lambda: count_receipts(cluster, job_name, first) > 0)

    status = cluster.run_json("submit", job_name, second, "--wait")

    assert status["digest"] == cluster.run_json("minimize", second, "-o", tmp_path / "output.dfa")["digest"]


def count_receipts(cluster, job_name, path):
    """Returns the fewest receipts of the table `path` that a node knows."""
    _, _, symbol_count, state_count, start_state, _, _ = HEADER.unpack_from(path.read_bytes())
    shape = {"state_count": state_count, "symbol_count": symbol_count, "start_state": start_state}
    part = json.dumps({"shape": shape, "first_state": 0, "row_count": state_count})
    responses = [cluster.send_request("POST", f"/v1/jobs/{job_name}/uploads?checked=1", part, node_id=node_id)
                 for node_id in range(cluster.node_count)]
    return min(len(json.loads(response.body)["receipts"]) for response in responses)
