"""The disk space of the progress that a long search saves."""

import random
import time

from local_cluster import wait_until
from small_automata import write_table

LAYER_COUNT = 600_000
LAYER_WIDTH = 3


def write_shuffled_layers(path):
    """Has random edges in both directions, so that the search takes many exchanges."""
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

    def pause_nodes():
        """Lets the interval between saves pass while the search hardly advances."""
        with cluster.pause_node(0), cluster.pause_node(1), cluster.pause_node(2):
            time.sleep(0.5)

    path = write_shuffled_layers(tmp_path / "input.dfa")
    expected = cluster.run_json("minimize", path, "-o", tmp_path / "minimal.dfa", "--threads", 2)
    cluster.run("submit", "job", path, "--workers", 3)
    for urgent_job in ("first", "second"):
        saves = wait_until(lambda: list_saves() or pause_nodes())
        cluster.run("submit", urgent_job, small_input, "--priority", 1, "--wait")
        wait_until(lambda: not saves & list_saves() or pause_nodes())
        status = cluster.run_json("status", "job")
        assert (status["state"], status["attempt"]) == ("running", 1)
    status = cluster.run_json("wait", "job")
    assert (status["digest"], status["attempt"]) == (expected["digest"], 1)
