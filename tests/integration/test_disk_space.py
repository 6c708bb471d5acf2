"""An accepted job needs no more disk space than `estimate` says, and frees what it no longer needs."""

import array
import os
import random
import signal
import time
from contextlib import ExitStack

import pytest
from local_cluster import wait_until
from machine_cluster import MachineCluster
from small_automata import HEADER
from small_disks import RESERVE_MIB, fill_disk, mount_small_disks, set_node_option

MEMORY_MIB = 600
# The second number in the name of a pack.
SCRATCH, SAVE, CHECKPOINT = 1, 3, 4


@pytest.fixture
def start_on_estimated_disks(tmp_path):
    """A function that returns a cluster and its disks, which have the estimated size for `input_file`."""
    with ExitStack() as stack:
        def start_cluster(node_count, input_file):
            cluster = MachineCluster(tmp_path, node_count)
            set_node_option(cluster, "memory_limit_mib", MEMORY_MIB)
            estimate = cluster.run_json("estimate", input_file, "--nodes", node_count,
                                        "--memory-mib", MEMORY_MIB)
            disks = stack.enter_context(mount_small_disks(cluster, estimate["disk_bytes_per_node"]))
            stack.enter_context(cluster).start_all()
            return cluster, disks
        yield start_cluster


@pytest.fixture(scope="module")
def random_input(dfamin, tmp_path_factory):
    path = tmp_path_factory.mktemp("input") / "random.dfa"
    dfamin.run("generate", "random", "--states", 300_000, "--symbols", 32, "-o", path)
    return path


@pytest.fixture(scope="module")
def expected_digest(dfamin, random_input):
    return dfamin.run_json("minimize", random_input, "-o", random_input.with_name("minimal.dfa"))["digest"]


def write_shuffled_layers(path, layer_count, width=3):
    """The search for its reachable states takes an exchange for each layer."""
    generator, state_count = random.Random(1), layer_count * width
    numbers, table = list(range(state_count)), array.array("I", bytes(16 * state_count))
    generator.shuffle(numbers)
    for state, number in enumerate(numbers):
        layer, column = divmod(state, width)
        next_layer = min(layer + 1, layer_count - 1) * width
        targets = (next_layer + (column + 1) % width, next_layer + generator.randrange(width),
                   generator.randrange((layer + 1) * width))
        row = [generator.getrandbits(20), *(numbers[target] for target in targets)]
        table[4 * number:4 * number + 4] = array.array("I", row)
    header = HEADER.pack(b"DFATABLE", 1, 3, state_count, numbers[0], 0, state_count)
    path.write_bytes(header + table.tobytes())
    return path


def submit_behind_blocker(cluster, input_file):
    """Leaves the accepted `job` in the queue until `blocker`, which has very many rounds, is cancelled."""
    blocker_input = cluster.root / "blocker.dfa"
    cluster.run("generate", "fibonacci", "--states", 200_000, "--symbols", 1, "--reduction", 1,
                "-o", blocker_input)
    cluster.run("upload", "job", input_file)
    cluster.run("submit", "blocker", blocker_input, "--jumps", "off", "--workers", cluster.node_count)
    cluster.run("submit", "job", "--workers", cluster.node_count)


def test_job_completes_without_a_minority(start_on_estimated_disks, random_input, expected_digest):
    cluster, _ = start_on_estimated_disks(5, random_input)
    cluster.run("upload", "job", random_input)
    cluster.stop_processes([3, 4])
    status = cluster.run_json("submit", "job", "--workers", 5, "--wait")
    assert (status["digest"], status["attempt"]) == (expected_digest, 1)


def test_failed_writes_are_freed(start_on_estimated_disks, random_input, expected_digest, tmp_path):
    cluster, disks = start_on_estimated_disks(5, random_input)
    submit_behind_blocker(cluster, random_input)
    job_id = cluster.run_json("status", "job")["job_id"]
    fillers = [fill_disk(disk) for disk in disks[2:]]
    cluster.run("cancel", "blocker")
    packs = wait_until(lambda: list(disks[0].glob(f"{job_id}-[{SCRATCH}{CHECKPOINT}]-*.pack")))
    with packs[0].open("rb") as pack:
        wait_until(lambda: os.fstat(pack.fileno()).st_nlink == 0 or os.pread(pack.fileno(), 8, 0) == bytes(8))
    assert cluster.run_json("status", "job")["state"] in ("running", "stalled")
    for filler in fillers:
        filler.unlink()
    status = cluster.run_json("wait", "job")
    assert (status["digest"], status["attempt"]) == (expected_digest, 1)
    cluster.run("download", "job", "-o", tmp_path / "result.dfa")


def test_long_search_frees_its_saves_and_checkpoints_and_resumes(start_on_estimated_disks, tmp_path):
    input_file = write_shuffled_layers(tmp_path / "layers.dfa", 600_000)
    cluster, disks = start_on_estimated_disks(3, input_file)
    job_id = cluster.run_json("submit", "job", input_file, "--workers", 3)["job_id"]

    def list_save_numbers():
        # Saves follow the clock, so the pauses keep the search from ending early on a fast machine.
        for signal_number, seconds in ((signal.SIGSTOP, 0.2), (signal.SIGCONT, 0)):
            for process in cluster.processes.values():
                process.send_signal(signal_number)
            time.sleep(seconds)
        return {int(path.stem.split("-")[3]) for path in disks[0].glob(f"{job_id}-{SAVE}-*.pack")}

    def wait_for_replacement_of_saves():
        latest_number = max(wait_until(list_save_numbers))
        wait_until(lambda: min(list_save_numbers(), default=0) > latest_number)

    checkpoint_packs = wait_until(
        lambda: list_save_numbers() and list(disks[0].glob(f"{job_id}-{CHECKPOINT}-*.pack")))
    cluster.stop_processes(range(3))
    cluster.start_processes(range(3))
    for _ in range(4):  # The first replaces the saves from before the restart.
        wait_for_replacement_of_saves()
    wait_until(lambda: not all(path.exists() for path in checkpoint_packs))
    status = cluster.run_json("status", "job")
    assert (status["state"], status["attempt"]) == ("running", 1)
    assert not [entry for entry in status["recoveries"] if "segment" in entry["cause"]]
    cluster.start_all()


def test_lost_job_reserves_no_space(start_on_estimated_disks, random_input, tmp_path):
    cluster, disks = start_on_estimated_disks(5, random_input)
    cluster.run("generate", "random", "--states", 5000, "-o", tmp_path / "kept.dfa")
    cluster.run("upload", "kept", tmp_path / "kept.dfa")
    submit_behind_blocker(cluster, random_input)
    job_id = cluster.run_json("status", "job")["job_id"]

    def destroy_input():
        for pack in [pack for disk in disks for pack in disk.glob(f"{job_id}-*.pack")]:
            pack.unlink(missing_ok=True)
        return cluster.run_json("status", "job")["data_status"] == "lost"

    wait_until(destroy_input)
    cluster.run("cancel", "blocker")
    blocker_id = cluster.run_json("status", "blocker")["job_id"]
    wait_until(lambda: not any(list(disk.glob(f"{blocker_id}-*.pack")) for disk in disks))
    for filler in map(fill_disk, disks):  # Leaves enough for the repair of `kept`, but not for `job`.
        os.truncate(filler, filler.stat().st_size - (RESERVE_MIB << 20))
    cluster.run_operator("remove", 4)
