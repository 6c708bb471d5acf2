"""The disk space of the progress that a long search saves."""

import random

from local_cluster import wait_until
from small_automata import write_table

LAYER_COUNT = 600_000
LAYER_WIDTH = 3


def write_shuffled_layers(path):
    """Has random edges in both directions, so that the search takes an exchange for each layer."""
    generator = random.Random(1)
    numbers = list(range(LAYER_COUNT * LAYER_WIDTH))
    generator.shuffle(numbers)
    rows = [None] * len(numbers)
    for state, number in enumerate(numbers):
        layer, column = divmod(state, LAYER_WIDTH)
        next_layer = min(layer + 1, LAYER_COUNT - 1) * LAYER_WIDTH
        targets = (next_layer + (column + 1) % LAYER_WIDTH, next_layer + generator.randrange(LAYER_WIDTH),
                   generator.randrange((layer + 1) * LAYER_WIDTH))
        rows[number] = (generator.getrandbits(20), *(numbers[target] for target in targets))
    return write_table(path, rows, numbers[0])


def test_outdated_saves_are_deleted_and_the_latest_one_resumes(start_cluster, small_input, tmp_path):
    cluster = start_cluster(3)

    def list_saves():
        return set(cluster.directory.glob("node-0/data/fragments/*-*-*-*.pack"))

    def has_search_ended():
        return cluster.run_json("status", "job")["phase"] not in (None, "load", "reachability")

    cluster.run("submit", "job", write_shuffled_layers(tmp_path / "input.dfa"), "--workers", 3)
    for urgent_job in ("first", "second"):
        wait_until(lambda: list_saves() or has_search_ended())
        saves = list_saves()
        cluster.run("submit", urgent_job, small_input, "--priority", 1, "--wait")
        wait_until(lambda: not saves & list_saves())
        assert saves and not has_search_ended()
        assert cluster.run_json("status", "job")["attempt"] == 1
