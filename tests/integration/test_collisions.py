"""Inputs that are chosen to collide in a hash with fixed weights. Lattice reduction found the differences."""

from small_automata import read_table, write_table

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
