"""An operator's actions on a cluster, and waits for their effects."""

import re
import shutil

from .local_cluster import run_program, wait_until


def replace_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    run_program("cp", "--archive", source, destination)


def assert_waits(cluster, node_id, reason):
    """The node must log `reason`, and answer no request for a job until then."""
    def has_logged_reason():
        assert cluster.get_job_code("job", node_id) in (0, 503)
        return reason in cluster.read_log(node_id).rpartition("registered at revision")[2]
    wait_until(has_logged_reason)


def request_recovery(cluster, node_id, exit_code=0):
    return cluster.run("cluster", "recover", "--config", cluster.get_machine(node_id) / "node.toml",
                       "--accept-data-loss", exit_code=exit_code)


def get_cluster_status(cluster):
    return cluster.run_json("cluster", "status", exit_code=None)


def wait_for_redundancy(cluster):
    wait_until(lambda: get_cluster_status(cluster)["fully_redundant"])


def remove_node(cluster, node_id, *options, exit_code=0):
    return cluster.run("cluster", "remove", node_id, "--directory", cluster.directory, *options,
                       exit_code=exit_code)


def restart_with_setting(cluster, key, value):
    cluster.stop_nodes()
    for path in cluster.directory.glob("node-*/node.toml"):
        path.write_text(f"{key} = {value}\n" + re.sub(rf"(?m)^{key} = .*\n", "", path.read_text()))
    cluster.start_nodes()


def erase_fragments(cluster):
    cluster.stop_nodes()
    for directory in cluster.directory.glob("node-*/data/fragments"):
        shutil.rmtree(directory)
    cluster.start_nodes()
