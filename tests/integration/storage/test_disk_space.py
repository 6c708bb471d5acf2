"""An accepted job needs no more disk space than `estimate` says, and frees what it no longer needs."""

import array
import os
import random
import struct
from contextlib import ExitStack

import pytest
from support.job_steps import throttle_process, wait_for_status
from support.local_cluster import wait_until
from support.machine_cluster import MachineCluster
from support.pause_points import JobPause
from support.small_automata import HEADER
from support.small_disks import RESERVE_MIB, fill_disk, mount_small_disks, set_node_option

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


def write_scattered_groups(path, state_count=1 << 22, symbol_count=24, group_size=1 << 18,
                           family_count=1 << 15):
    """Each group of states has its own families of similar rows, so only the uploader's sample finds them."""
    generator, row_head = random.Random(1), struct.Struct("<3I")
    with path.open("wb") as file:
        file.write(HEADER.pack(b"DFATABLE", 1, symbol_count, state_count, 0, 0, state_count))
        for first_state in range(0, state_count, group_size):
            families = [array.array("I", generator.choices(range(state_count), k=symbol_count - 2)).tobytes()
                        for _ in range(family_count)]
            file.writelines(
                row_head.pack(state, 2 * state % state_count, (2 * state + 1) % state_count) + targets
                for state, targets in enumerate(generator.choices(families, k=group_size), first_state))
    return path


def submit_behind_blocker(cluster, input_file):
    """Leaves the accepted `job` in the queue until `blocker` is cancelled."""
    blocker_input = cluster.root / "blocker.dfa"
    cluster.run("generate", "random", "--states", 1000, "-o", blocker_input)
    cluster.run("upload", "job", input_file)
    JobPause("blocker")
    cluster.run("submit", "blocker", blocker_input, "--workers", cluster.node_count)
    cluster.run("submit", "job", "--workers", cluster.node_count, *cluster.make_digest_option(input_file))


def test_job_completes_without_a_minority(start_on_estimated_disks, random_input, expected_digest):
    cluster, _ = start_on_estimated_disks(5, random_input)
    cluster.run("upload", "job", random_input)
    cluster.stop_processes([3, 4])
    status = cluster.run_json("submit", "job", "--workers", 5, "--wait",
                              *cluster.make_digest_option(random_input))
    assert (status["digest"], status["attempt"]) == (expected_digest, 1)


def test_ordered_copy_of_a_sorted_input_fits(start_on_estimated_disks, tmp_path):
    input_file = write_scattered_groups(tmp_path / "groups.dfa")
    cluster, disks = start_on_estimated_disks(3, input_file)
    for node_id, disk in enumerate(disks):
        (disk / "scratch").mkdir()
        (cluster.get_machine(node_id) / "data/scratch").symlink_to(disk / "scratch")
    cluster.run("submit", "job", input_file, "--workers", 3)
    input_file.unlink()
    status = wait_for_status(
        cluster, "job", lambda status: status["state"] in ("complete", "failed")
        or (status["state"] == "stalled" and "disk" in status["reason"]))
    assert status["state"] == "complete", status["reason"]


def test_one_node_needs_no_more_disk_than_each_of_three_copies(
        start_on_estimated_disks, random_input, expected_digest):
    cluster, _ = start_on_estimated_disks(1, random_input)
    single, replicated = (cluster.run_json("estimate", random_input, "--nodes", count, "--memory-mib", 4096)
                          for count in (1, 3))
    assert single["disk_bytes_per_node"] <= replicated["disk_bytes_per_node"]
    assert cluster.run_json("submit", "job", random_input, "--wait")["digest"] == expected_digest


def test_node_whose_disk_was_full_replaces_a_slow_worker(tmp_path):
    cluster, input_file = MachineCluster(tmp_path, 3), tmp_path / "input.dfa"
    set_node_option(cluster, "memory_limit_mib", 160)  # The job needs two nodes.
    cluster.run("generate", "fibonacci", "--states", 900_000, "--symbols", 1, "--reduction", 1,
                "-o", input_file)
    with mount_small_disks(cluster, 200 << 20) as disks, cluster:
        cluster.start_all()
        cluster.run("upload", "job", input_file)
        substitute = cluster.get_status()["coordinator"]
        filler = fill_disk(disks[substitute])
        wait_until(lambda: any(node.get("disk_full") for node in cluster.get_status().get("nodes", [])))
        pause = JobPause("job", min_round=1, is_save=True)
        cluster.run("submit", "job", "--jumps", "off", *cluster.make_digest_option(input_file))
        workers = pause.wait_until_reached(cluster)["workers"]
        assert len(workers) == 2 and substitute not in workers
        filler.unlink()

        def throttle_worker():
            throttle_process(cluster.processes[workers[0]].pid)
            return substitute in cluster.run_json("status", "job")["workers"]

        wait_until(throttle_worker)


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
    pause = JobPause("job", phase="reachability", is_save=True)
    job_id = cluster.run_json("submit", "job", input_file, "--workers", 3)["job_id"]

    def list_save_numbers():
        return {int(path.stem.split("-")[3]) for path in disks[0].glob(f"{job_id}-{SAVE}-*.pack")}

    def run_to_next_save():
        pause.move_to(phase="reachability", is_save=True)
        pause.wait_until_reached(cluster)
        return list_save_numbers()

    def wait_for_replacement_of_saves():
        latest_number = max(list_save_numbers())
        wait_until(lambda: max(run_to_next_save()) > latest_number)
        wait_until(lambda: min(list_save_numbers(), default=0) > latest_number)

    wait_until(run_to_next_save)
    wait_for_replacement_of_saves()  # So a committed checkpoint names a save.
    checkpoint_packs = list(disks[0].glob(f"{job_id}-{CHECKPOINT}-*.pack"))
    cluster.stop_processes(range(3))
    cluster.start_all()
    for _ in range(4):  # The first replaces the saves from before the restart.
        wait_for_replacement_of_saves()
    wait_until(lambda: not all(path.exists() for path in checkpoint_packs))
    status = cluster.run_json("status", "job")
    assert (status["state"], status["attempt"]) == ("running", 1)
    assert not [entry for entry in status["recoveries"] if "segment" in entry["cause"]]
    pause.release_job()
    assert cluster.run_json("wait", "job")["attempt"] == 1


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
