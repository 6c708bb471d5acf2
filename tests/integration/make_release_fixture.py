"""Records the data of a cluster of DFAMIN_BINARY in releases/VERSION.tar.xz, for test_upgrade.py.

The cluster is killed while it has a complete, a running, a queued and a partly uploaded job. The archive
holds no certificate or key, because those expire.
"""

import hashlib
import json
import signal
import tempfile
from pathlib import Path

from earlier_releases import RELEASE_DIRECTORY
from local_cluster import LocalCluster, run_program, wait_until

NODE_COUNT = 3
CENTURY_SECONDS = 100 * 365 * 24 * 3600
INPUTS = {
    "complete": ("ids", "--states", 5000, "--symbols", 4, "--reduction", 2),
    "running": ("layered", "--states", 9000, "--depth", 4000, "--symbols", 2, "--reduction", 2),
    "queued": ("ids", "--states", 500, "--reduction", 3),
    "uploading": ("ids", "--states", 500, "--reduction", 2),
}


def hash_download(cluster: LocalCluster, name: str) -> str:
    """Returns the SHA-256 of the result and its state map."""
    output, state_map = cluster.directory.with_name("output.dfa"), cluster.directory.with_name("output.map")
    cluster.run("download", name, "-o", output, "--state-map", state_map)
    return hashlib.sha256(output.read_bytes() + state_map.read_bytes()).hexdigest()


def create_jobs(cluster: LocalCluster, input_directory: Path) -> None:
    cluster.run("submit", "complete", input_directory / "complete", "--workers", NODE_COUNT, "--wait")
    (input_directory / "download.sha256").write_text(hash_download(cluster, "complete"))
    cluster.run("upload", "uploading", input_directory / "uploading/0.dfa.zst")
    cluster.run("submit", "running", input_directory / "running", "--workers", NODE_COUNT, "--jumps", "off")
    cluster.run("submit", "queued", input_directory / "queued")
    wait_until(lambda: cluster.run_json("status", "running")["committed_round"] > 0)
    states = {job["name"]: job["state"] for job in cluster.run_json("jobs")}
    assert states == {name: name for name in INPUTS}, states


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
                "cluster", "uploading/1.dfa.zst", "hosts.txt", "digests.json", "download.sha256")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_cluster(Path(temporary_directory))
