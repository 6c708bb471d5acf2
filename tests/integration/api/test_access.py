"""Read-only tokens, the rotation of tokens, and what a node logs about its clients."""

import json
import re
import subprocess

from support.api_requests import send_with_token
from support.local_cluster import wait_until


def read_log(cluster):
    return (cluster.directory / "node-0/node.log").read_text()


def set_client_tokens(cluster, value, pattern="node-*"):
    for config_file in cluster.directory.glob(f"{pattern}/node.toml"):
        new_file = config_file.with_suffix(".new")
        text = config_file.read_text()
        new_file.write_text(re.sub(r"(?m)^client_token = .*", f"client_token = {value!r}", text))
        new_file.replace(config_file)


def test_read_only_token_changes_nothing(cluster, complete_job):
    token = (cluster.directory / "read-only.token").read_text().strip()
    job_target = f"/v1/jobs/{complete_job['name']}"
    for target in ("/", "/metrics", "/v1/cluster", job_target):
        assert send_with_token(cluster, token, target=target) == 200
    assert send_with_token(cluster, token, "DELETE", job_target) == 403
    for operation in ("create", "uploads", "segments", "parts", "submit", "cancel"):
        assert send_with_token(cluster, token, "POST", f"{job_target}/{operation}") == 403
    assert cluster.run_json("status", complete_job["name"]) == complete_job


def test_rotation_fails_no_running_client(start_cluster, small_input):
    cluster = start_cluster(3)
    old_token, new_token = cluster.load_config()["token"], "new-token-of-sixteen-characters"

    def wait_for_status(token, expected_status):
        wait_until(lambda: all(send_with_token(cluster, token, node_id=node_id) == expected_status
                               for node_id in range(cluster.node_count)))

    cluster.run("upload", "nightly", small_input)
    with cluster.start_process("wait", "nightly", stdout=subprocess.DEVNULL,
                               stderr=subprocess.PIPE) as old_client:
        assert old_client.stderr.readline()  # It has read its configuration.
        set_client_tokens(cluster, [new_token, old_token])
        wait_for_status(new_token, 200)
        cluster.config_file.write_text(cluster.config_file.read_text().replace(old_token, new_token))
        cluster.run("submit", "nightly", *cluster.make_digest_option(small_input))
        old_client.communicate()
        assert old_client.returncode == 0

    set_client_tokens(cluster, "short")
    wait_until(lambda: "key 'client_token' is shorter than" in read_log(cluster))
    assert send_with_token(cluster, old_token) == 200
    set_client_tokens(cluster, new_token)
    wait_for_status(old_token, 401)
    cluster.run("status", "nightly")


def test_status_names_a_node_that_missed_a_token_rotation(start_cluster):
    def list_token_problems():
        reply = cluster.send_request("GET", "/v1/cluster", headers={"Authorization": f"Bearer {tokens[0]}"})
        status = json.loads(reply.body)
        assert "token_digest" not in reply.body.decode()
        if status["connected"] and all(node["state"] == "healthy" for node in status["nodes"]):
            return [problem.split(". ")[0] for problem in status["problems"] if "token" in problem]
        return None

    cluster = start_cluster(3)
    tokens = ["new-token-of-sixteen-characters", "another-token-of-sixteen-characters"]
    set_client_tokens(cluster, tokens, "node-[01]")
    wait_until(lambda: send_with_token(cluster, tokens[0]) == 200)
    expected_problem = f"Other tokens than on node 0: node 2 ({cluster.get_address(2)[0]})"
    wait_until(lambda: list_token_problems() == [expected_problem])
    set_client_tokens(cluster, tokens[::-1], "node-2")
    wait_until(lambda: list_token_problems() == [])


def test_status_reports_a_node_that_was_down_during_a_token_rotation(start_cluster):
    cluster = start_cluster(3)
    token = cluster.load_config()["token"]
    cluster.stop_nodes()
    for path in map(cluster.directory.joinpath, ("client.toml", "node-0/node.toml", "node-1/node.toml")):
        path.write_text(path.read_text().replace(token, token[::-1]))
    cluster.run("cluster", "up", "--directory", cluster.directory, "--nodes", 3, exit_code=None)
    wait_until(lambda: "token" in cluster.run("cluster", "status", exit_code=None).stdout)


def test_log_has_the_client_of_each_change_and_of_refused_tokens(start_cluster, small_input):
    cluster = start_cluster(1)
    cluster.run("submit", "nightly", small_input)
    cluster.run("delete", "nightly")
    assert send_with_token(cluster, "wrong-secret") == 401
    for event in ("event=request client=127[.0-9]+ method=POST path=/v1/jobs/nightly/submit",
                  "event=request client=127[.0-9]+ method=DELETE path=/v1/jobs/nightly",
                  "event=token_refused client=127[.0-9]+"):
        wait_until(lambda: re.search(event, read_log(cluster)))
    assert "wrong-secret" not in read_log(cluster)
