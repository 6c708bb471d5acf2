"""Jobs of many shapes complete on exactly the least memory that admits them.

DFAMIN_SHAPE_SEEDS=FIRST-LAST runs other random shapes.
"""

import math
import os
import random
import re
import subprocess
from dataclasses import dataclass

import pytest
from support.local_cluster import PROJECT_DIRECTORY, LocalCluster

SHAPE_WRITER = PROJECT_DIRECTORY / "build/release/tests/generate/write_shape"
# The enumerations of write_shape.cpp.
STRUCTURES = ("tree", "chains", "counter", "cycles", "layers")
FILLS = ("constant", "sink", "hot", "random", "shared", "copy")
NUMBERINGS = ("native", "reversed", "shuffled")
FAMILIES = ("ids", "mixed", "sink")  # Of `dfamin generate`.
FIRST_SEED, LAST_SEED = map(int, os.environ.get("DFAMIN_SHAPE_SEEDS", "1-4").split("-"))
MIN_LIMIT_MIB = 128
FULL_SHARE = 16


@dataclass
class Scenario:
    structure: str
    state_count: int
    symbol_count: int
    depth: int = 1000
    fill: str = "constant"
    numbering: str = "native"
    shares: tuple = (FULL_SHARE, FULL_SHARE)
    thread_count: int = 1
    seed: int = 1


def draw_scenario(seed):
    generator = random.Random(seed)
    structure = generator.choice(STRUCTURES + FAMILIES)
    fill = generator.choice(FILLS)
    symbol_count = generator.choice((16, 64) if structure in FAMILIES else (2, 3, 8, 16, 64, 200, 1024, 4096))
    max_transition_count = 40_000_000 if fill in ("hot", "random") else 120_000_000
    state_count = min(generator.randrange(1_000_000, 7_000_000), max_transition_count // symbol_count)
    numberings = ("native", "hashed", "sharded", "depth-first") if structure in FAMILIES else NUMBERINGS
    shares = generator.choice([(FULL_SHARE,) * count for count in (1, 2, 2, 5)]
                              + [(FULL_SHARE, generator.randrange(2, FULL_SHARE)), (FULL_SHARE, 8, 4)])
    return Scenario(structure, state_count, symbol_count, generator.choice((20, 300, 3000)), fill,
                    generator.choice(numberings), shares, generator.choice((1, 2, 4)), seed)


def write_input(dfamin, scenario, path):
    if scenario.structure in FAMILIES:
        dfamin.run("generate", scenario.structure, "--states", scenario.state_count, "--symbols",
                   scenario.symbol_count, "--depth", scenario.depth, "--numbering", scenario.numbering,
                   "--seed", scenario.seed, "--threads", 2, "-o", path)
        return
    arguments = (scenario.state_count, scenario.symbol_count, STRUCTURES.index(scenario.structure),
                 scenario.depth, FILLS.index(scenario.fill), NUMBERINGS.index(scenario.numbering),
                 scenario.seed)
    with subprocess.Popen([SHAPE_WRITER, *map(str, arguments)], stdout=subprocess.PIPE) as writer:
        subprocess.run(["zstd", "-1", "-q", "-o", path], stdin=writer.stdout, check=True)
    assert writer.returncode == 0


def find_least_limits(dfamin, path, shares):
    """Returns memory_limit_mib for each node. Unequal `shares` add up to at most two full ones."""
    def estimate_limit(node_count):
        report = dfamin.run_json("estimate", path, "--nodes", node_count, "--memory-mib", 1024)
        return report["memory_bytes_per_node"] >> 20

    if min(shares) == FULL_SHARE:
        return [estimate_limit(len(shares))] * len(shares)
    # A limit is linear in the node's fraction of the job.
    whole_mib, half_mib = estimate_limit(1), estimate_limit(2)
    return [max(math.ceil(whole_mib - 2 * (whole_mib - half_mib - 1) * (1 - share / sum(shares))) + index,
                MIN_LIMIT_MIB) for index, share in enumerate(shares)]


def start_nodes(cluster, limits_mib, thread_count):
    cluster.start_nodes("--threads", thread_count, "--memory-mib", limits_mib[0])
    if len(set(limits_mib)) == 1:
        return
    cluster.stop_nodes()
    for node_id, limit_mib in enumerate(limits_mib):
        path = cluster.directory / f"node-{node_id}/node.toml"
        path.write_text(re.sub(r"limit_mib = \d+", f"limit_mib = {limit_mib}", path.read_text()))
    cluster.start_nodes()


def check_completion(dfamin, directory, scenario):
    path = directory / "input.dfa.zst"
    write_input(dfamin, scenario, path)
    limits_mib = find_least_limits(dfamin, path, scenario.shares)
    print(scenario, f"memory_limit_mib: {limits_mib}")
    expected = dfamin.run_json("minimize", path, "-o", directory / "minimal.dfa.zst", "--threads", 2)
    cluster = LocalCluster(directory / "cluster", len(limits_mib))

    try:
        start_nodes(cluster, limits_mib, scenario.thread_count)
        cluster.run("submit", "job", path, "--threads", 2)
        cluster.run("wait", "job", exit_code=None)
        status = cluster.run_json("status", "job", exit_code=None)
    finally:
        cluster.stop_nodes()
        cluster.delete_data()
        for automaton_file in directory.glob("*.dfa*"):
            automaton_file.unlink()
    print(status["recoveries"])
    assert (status["state"], status["attempt"]) == ("complete", 1), status["reason"]
    for field in ("digest", "numbering_digest"):
        assert status[field] == expected[field]


@pytest.mark.compute_bound
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_random_shape_completes_on_the_least_memory(dfamin, tmp_path, seed):
    check_completion(dfamin, tmp_path, draw_scenario(seed))


SKEWED_SCENARIOS = {
    "hot_targets": Scenario("tree", 2_000_000, 64, fill="sink"),
    "search_clusters": Scenario("counter", 3_000_000, 3, depth=30_000, numbering="shuffled"),
    "jump_depths": Scenario("cycles", 1_500_000, 64, depth=5500, fill="copy", numbering="shuffled",
                            shares=(FULL_SHARE,)),
    "hot_parents": Scenario("chains", 6_000_000, 2, depth=400, shares=(FULL_SHARE,) * 7),
}


@pytest.mark.compute_bound
@pytest.mark.parametrize("name", SKEWED_SCENARIOS)
def test_skewed_shape_completes_on_the_least_memory(dfamin, tmp_path, name):
    check_completion(dfamin, tmp_path, SKEWED_SCENARIOS[name])
