"""Records the data of a cluster of DFAMIN_BINARY in upgrade/releases/VERSION.tar.xz, for test_upgrade.py.

The cluster is killed while it has a complete, a running, a queued and a partly uploaded job. From release
0.4.0 on, it also has the jobs of `create_further_jobs`, and from 0.5.0 on those of `create_table_jobs`. The
archive holds no certificate or key, because those expire.
"""

import hashlib
import json
import os
import random
import signal
import tempfile
from pathlib import Path

from support.earlier_releases import RELEASE_DIRECTORY
from support.local_cluster import LocalCluster, run_program, wait_until
from support.pause_points import DIRECTORY_VARIABLE, JobPause
from support.reference_shards import write_shards
from support.sample_shards import make_random_records
from support.small_automata import write_table, write_text

NODE_COUNT = 3
CENTURY_SECONDS = 100 * 365 * 24 * 3600
INPUTS = {
    "complete": ("ids", "--states", 5000, "--symbols", 4, "--reduction", 2),
    "running": ("layered", "--states", 9000, "--depth", 4000, "--symbols", 2, "--reduction", 2),
    "queued": ("ids", "--states", 500, "--reduction", 3),
    "uploading": ("ids", "--states", 500, "--reduction", 2),
}
SMALL_INPUT = ("random", "--states", 400, "--symbols", 4)
SMALL_PART_COUNT = 4
FURTHER_STATES = {"named": "complete", "members": "complete", "reused": "complete", "cancelled": "cancelled",
                  "uploading-members": "uploading", "interrupted": "uploading"}
TABLE_JOB_STATES = {"shards": "complete", "tables": "complete", "queued-shards": "queued",
                    "created": "uploading"}
CREATED_JOB_ID = 7000


def hash_download(cluster: LocalCluster, name: str) -> str:
    """Returns the SHA-256 of the result and its state map."""
    output, state_map = cluster.directory.with_name("output.dfa"), cluster.directory.with_name("output.map")
    cluster.run("download", name, "-o", output, "--state-map", state_map)
    return hashlib.sha256(output.read_bytes() + state_map.read_bytes()).hexdigest()


def interrupt_upload(cluster: LocalCluster, path: Path) -> None:
    """Leaves the job `interrupted` with saved segments of an unfinished part, whose file is `path`."""
    def upload_invalid_part():
        cluster.run("upload", "interrupted", invalid_path, "--threads", 1, exit_code=2)
        return cluster.run_json("status", "interrupted")["uploaded_state_count"]

    # The rows fill several segments, and their period keeps the archive small.
    period, state_count = 1024, 1 << 17
    generator = random.Random(1)
    rows = [(state % 2, *generator.choices(range(state_count), k=32)) for state in range(period)]
    rows *= state_count // period
    cluster.run("convert", write_table(Path("valid.dfa"), rows), "-o", path)
    invalid_path = write_table(Path("invalid.dfa"), [*rows[:-1], (*rows[-1][:-1], state_count)])
    wait_until(upload_invalid_part)


def create_further_jobs(cluster: LocalCluster, directory: Path) -> None:
    """Creates the ended and uploading jobs of FURTHER_STATES, and the job `deleted`, with their inputs in
    `directory`. Small adjacent parts of one command are stored as the members of one part."""
    named_input = write_text(directory / "named.att", "0 1 GET\n0 2 PUT\n1 3 /\n2 3 /\n3\n")
    parts = [directory / f"members/{index}.dfa" for index in range(SMALL_PART_COUNT)]
    parts[0].parent.mkdir()
    for index, path in enumerate(parts):
        cluster.run("generate", *SMALL_INPUT, "--part", f"{index}/{SMALL_PART_COUNT}", "-o", path)
    cluster.run("submit", "reused", named_input, "--wait")
    cluster.run("delete", "reused")
    for name, inputs in (("named", [named_input]), ("members", parts), ("reused", parts), ("deleted", parts)):
        cluster.run("submit", name, *inputs, "--wait")
    cluster.run("upload", "uploading-members", *parts[:-1])
    interrupt_upload(cluster, directory / "interrupted.dfa.zst")


def create_table_jobs(cluster: LocalCluster, directory: Path) -> None:
    """Creates the jobs of TABLE_JOB_STATES but the queued one, with their inputs in `directory`."""
    directory.mkdir()
    generator = random.Random(1)
    shards = write_shards(directory / "shards", make_random_records(generator, 300, 3, 1), 2, generator)
    classes = write_text(directory / "classes.csv", "byte,symbol\n97,2\n98,0\n99,1\n")
    cluster.run("submit", "shards", *shards, "--byte-classes", classes, "--wait")
    cluster.run("convert", *shards, "--byte-classes", classes, "-o", directory / "input.dfz")
    cluster.run("submit", "tables", directory / "input.dfz", "--wait")
    cluster.run("create", "created", "--job-id", CREATED_JOB_ID)
    cluster.run("upload", "created", shards[0], "--job-id", CREATED_JOB_ID)


def create_jobs(cluster: LocalCluster, input_directory: Path) -> None:
    create_further_jobs(cluster, input_directory / "further")
    create_table_jobs(cluster, input_directory / "tables")
    cluster.run("submit", "complete", input_directory / "complete", "--workers", NODE_COUNT, "--wait")
    (input_directory / "download.sha256").write_text(hash_download(cluster, "complete"))
    cluster.run("upload", "uploading", input_directory / "uploading/0.dfa.zst")
    pause = JobPause("running", phase="rounds", min_round=1, is_save=True)
    cluster.run("submit", "running", input_directory / "running", "--workers", NODE_COUNT, "--jumps", "off")
    cluster.run("submit", "queued", input_directory / "queued")
    cluster.run("submit", "queued-shards", input_directory / "tables/shards", "--byte-classes",
                input_directory / "tables/classes.csv")
    cluster.run("submit", "cancelled", input_directory / "queued")
    cluster.run("cancel", "cancelled")
    pause.wait_until_reached(cluster)
    cluster.run("delete", "deleted")  # Its fragments are still on the disks when the nodes are killed.
    states = {job["name"]: job["state"] for job in cluster.run_json("jobs")}
    assert states == {name: name for name in INPUTS} | FURTHER_STATES | TABLE_JOB_STATES, states


def record_cluster(directory: Path) -> None:
    cluster = LocalCluster(directory / "cluster", NODE_COUNT)
    digests = {}
    for name, arguments in INPUTS.items():
        parts = directory / name
        parts.mkdir()
        for index in range(2):
            cluster.run("generate", *arguments, "--part", f"{index}/2", "-o", parts / f"{index}.dfa.zst")
        digests[name] = cluster.run_json("minimize", parts, "-o", directory / "output.dfa")["digest"]
    try:
        cluster.start_nodes()
        create_jobs(cluster, directory)
        for node_id in range(NODE_COUNT):
            cluster.signal_node(node_id, signal.SIGKILL)
    finally:
        cluster.stop_nodes()
    for config_file in cluster.directory.glob("node-*/node.toml"):
        config_file.write_text(config_file.read_text().replace("= 86400", f"= {CENTURY_SECONDS}"))
    hosts = ["{}:{}\n".format(*cluster.get_address(node_id)) for node_id in range(NODE_COUNT)]
    (directory / "hosts.txt").write_text("".join(hosts))
    (directory / "digests.json").write_text(json.dumps(digests))
    archive = RELEASE_DIRECTORY / f"{cluster.run('--version').stdout.split()[1]}.tar.xz"
    excluded = ("authority", "credentials", "client.toml", "run", "*.log", "*.tmp")
    run_program("tar", "-cJf", archive, "-C", directory, "--sparse", "--hole-detection=raw",
                "--owner=0", "--group=0", *(f"--exclude={pattern}" for pattern in excluded),
                "cluster", "uploading/1.dfa.zst", "hosts.txt", "digests.json", "download.sha256", "further",
                "tables")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        os.chdir(temporary_directory)  # A client writes JOB.syms there.
        os.environ[DIRECTORY_VARIABLE] = temporary_directory
        record_cluster(Path(temporary_directory))
