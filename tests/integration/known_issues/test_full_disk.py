"""A node that cannot write its records still deletes the fragments of ended jobs."""

import os
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

from support.known_issues import expect_failure, poll_until, require_promise
from support.machine_cluster import MachineCluster
from support.reference_shards import Records, write_shards
from support.small_disks import mount_small_disks

MAX_UPLOAD_COUNT = 8


@expect_failure("a pass of the collector can fall between two requests")
def test_node_with_a_full_disk_frees_a_deleted_job_while_a_client_polls(tmp_path, small_input):
    cluster, has_ended = MachineCluster(tmp_path, 3), threading.Event()
    records = Records(1, 0, 0, transitions=[(0, 0, 0)])
    shards = write_shards(tmp_path / "shards", records, 1000, random.Random(1))
    with mount_small_disks(cluster, 32 << 20, [2]) as [disk], cluster, ThreadPoolExecutor(1) as executor:
        (disk / "records").mkdir()
        # A node resolves the path of its records, so it must run in the mount namespace of the disk.
        _, _, owner_id, _, *mount_point = disk.readlink().parts
        (cluster.get_machine(2) / "data/records").symlink_to(os.path.join("/", *mount_point, "records"))
        cluster.start_processes([2], ["nsenter", "-t", owner_id, "-U", "-m", "--preserve-credentials"])
        cluster.start_all()
        cluster.run("create", "polled")
        job_id = cluster.run_json("submit", "deleted", small_input, "--wait")["job_id"]
        cluster.start_all()
        with (disk / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free)
        for index in range(MAX_UPLOAD_COUNT):  # Their records use up the reserve of the record file.
            size = (disk / "records/log").stat().st_size
            cluster.run("upload", f"parts-{index}", *shards, "--threads", 4)
            if (disk / "records/log").stat().st_size == size:
                break

        def list_packs():
            return list(disk.glob(f"{job_id}-*.pack"))

        def poll_job():
            while not has_ended.wait(0.02):
                cluster.get_job_code("polled", 0)

        executor.submit(poll_job)
        try:
            assert list_packs()
            cluster.run("delete", "deleted")
            require_promise(poll_until(lambda: not list_packs(), 5), f"job {job_id} still has fragments")
        finally:
            has_ended.set()
