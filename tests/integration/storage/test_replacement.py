"""Machines are destroyed and replaced with `cluster add` alone, and outages leave nothing on the disks."""

import os
import shutil
import signal
import time
from contextlib import ExitStack

import pytest
from support.local_cluster import wait_until
from support.machine_cluster import MachineCluster
from support.pause_points import JobPause
from support.small_disks import RESERVE_MIB, fill_disk, mount_small_disks, set_node_option

# The default of 4 gives an interval of 30 s. Every delay of a replacement is a multiple of this timeout.
FAILURE_TIMEOUT_SECONDS = int(os.environ.get("DFAMIN_FAILURE_TIMEOUT_SECONDS", "2"))
REPLACEMENT_INTERVAL_SECONDS = 7.5 * FAILURE_TIMEOUT_SECONDS
REPLACED_NODE_COUNTS = list(map(int, os.environ.get("DFAMIN_REPLACED_NODE_COUNTS", "3,5,12").split(",")))


def create_cluster(tmp_path, node_count):
    cluster = MachineCluster(tmp_path, node_count)
    set_node_option(cluster, "failure_timeout_seconds", FAILURE_TIMEOUT_SECONDS)
    return cluster


def generate_input(cluster, name, *arguments):
    """Returns the file, and the digest of its result."""
    path = cluster.root / f"{name}.dfa"
    cluster.run("generate", *arguments, "-o", path)
    return path, cluster.run_json("minimize", path, "-o", cluster.root / "minimal.dfa")["digest"]


def download_digest(cluster, name):
    cluster.run("wait", name)
    cluster.run("download", name, "-o", cluster.root / "result.dfa")
    return cluster.run_json("info", cluster.root / "result.dfa")["digest"]


def add_machine(cluster):
    node_id = cluster.node_count
    cluster.run_operator("add", cluster.get_host(node_id), *cluster.options)
    cluster.node_count += 1
    cluster.start_processes([node_id])


def replace_machine(cluster, node_id):
    cluster.stop_processes([node_id], (signal.SIGKILL, signal.SIGTERM)[node_id % 2])
    shutil.rmtree(cluster.get_machine(node_id))
    add_machine(cluster)


@pytest.mark.compute_bound
@pytest.mark.parametrize("node_count", REPLACED_NODE_COUNTS)
def test_every_machine_is_replaced_in_turn(tmp_path, node_count):
    cluster = create_cluster(tmp_path, node_count)
    with cluster, JobPause("running", min_round=2, is_save=True) as pause:
        input_file, digest = generate_input(cluster, "input", "ids", "--states", 50_000, "--reduction", 2)
        cluster.start_all()
        cluster.run("submit", "complete", input_file, "--wait")
        cluster.run("upload", "uploading", input_file)
        cluster.run("submit", "running", input_file, "--workers", 3)
        committed_round = pause.wait_until_reached(cluster)["committed_round"]
        cluster.run("submit", "queued", input_file)
        pause.move_to()  # Later epochs commit nothing, so the checkpoint must survive all replacements.

        for node_id in range(node_count):
            end_time = time.monotonic() + REPLACEMENT_INTERVAL_SECONDS
            replace_machine(cluster, node_id)
            cluster.run("submit", f"late-{node_id}", input_file)
            time.sleep(max(0, end_time - time.monotonic()))

        assert cluster.run_json("status", "running")["committed_round"] >= committed_round
        pause.release_job()
        status = cluster.run_json("wait", "running")
        assert status["attempt"] == 1 and status["recoveries"]
        assert not [entry for entry in status["recoveries"] if "segment" in entry["cause"]]
        cluster.run("submit", "uploading", *cluster.make_digest_option(input_file))
        names = ["complete", "running", "queued", "uploading", *map("late-{}".format, range(node_count))]
        assert [download_digest(cluster, name) for name in names] == len(names) * [digest]

        # The new machines can be operated, and restart without a tolerated loss.
        wait_until(lambda: cluster.get_status().get("fully_redundant"))
        cluster.run_operator("remove", 0)
        assert len(cluster.load_config()["endpoints"]) == node_count
        cluster.stop_processes(cluster.processes)
        cluster.start_processes(range(node_count, 2 * node_count - (node_count + 1) // 3))
        assert download_digest(cluster, "complete") == digest


def list_stored_bytes(cluster):
    return [node.get("stored_bytes") for node in cluster.get_status().get("nodes", [])]


def fill_half(disk):
    usage = shutil.disk_usage(disk)
    with (disk / "filler").open("wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, (usage.total - (RESERVE_MIB << 20)) // 2 - usage.used)


def test_long_outage_of_a_zone_on_half_full_disks(tmp_path):
    """The nodes 6 to 8 join later, so two have no slot in the first stripe, and substitute for the zone.
    A substitute keeps a quarter of its disk free, so theirs cannot be the disk of this machine."""
    zone, cluster = [0, 3], create_cluster(tmp_path, 6)
    kept_input, kept_digest = generate_input(cluster, "kept", "random", "--states", 300_000, "--symbols", 32)
    small_input, digest = generate_input(cluster, "small", "random", "--states", 50_000, "--symbols", 8)
    with mount_small_disks(cluster, 240 << 20) as disks, ExitStack() as mounts, cluster:
        cluster.start_all()
        cluster.run("submit", "kept", kept_input, "--wait")
        cluster.add_nodes(9)
        disks += mounts.enter_context(mount_small_disks(cluster, 240 << 20, range(6, 9)))
        cluster.start_all()
        time.sleep(REPLACEMENT_INTERVAL_SECONDS)  # From now on, an outage retires none of the nine.
        job_id = cluster.run_json("status", "kept")["job_id"]
        wait_until(lambda: not any(pack for disk in disks for pack in disk.glob(f"{job_id}-[!2]-*.pack")))
        stored_bytes = wait_until(lambda: None not in (sizes := list_stored_bytes(cluster)) and sizes)
        for disk in disks:
            fill_half(disk)

        cluster.stop_processes(zone)
        expected_bytes = sum(stored_bytes)
        wait_until(lambda: sum(filter(None, list_stored_bytes(cluster))) == expected_bytes
                   and list_stored_bytes(cluster)[zone[0]] is None)
        time.sleep(REPLACEMENT_INTERVAL_SECONDS)
        assert not cluster.get_status()["fully_redundant"]
        assert max(filter(None, list_stored_bytes(cluster))) == max(stored_bytes)
        assert cluster.run_json("submit", "during", small_input, "--wait")["digest"] == digest
        cluster.run("delete", "during")

        cluster.start_all()
        wait_until(lambda: list_stored_bytes(cluster) == stored_bytes)
        assert download_digest(cluster, "kept") == kept_digest


def test_failed_writes_of_an_upload_are_freed(tmp_path):
    cluster = create_cluster(tmp_path, 5)
    input_file, digest = generate_input(cluster, "input", "random", "--states", 300_000, "--symbols", 32)
    with mount_small_disks(cluster, 400 << 20) as disks, cluster:
        cluster.start_all()
        fillers = [fill_disk(disk) for disk in disks[2:4]]
        cluster.stop_processes([4])
        with cluster.start_process("upload", "job", input_file):
            wait_until(lambda: all(list(disk.glob("*.pack")) for disk in disks[:2]))
        wait_until(lambda: not any(list(disk.glob("*.pack")) for disk in disks))
        assert cluster.run_json("status", "job")["state"] == "uploading"
        for filler in fillers:
            filler.unlink()
        assert cluster.run_json("submit", "job", input_file, "--wait")["digest"] == digest
