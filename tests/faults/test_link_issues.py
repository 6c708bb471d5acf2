"""Each test states a promise that a faulty link is known to break. The README lists them."""

import http.client
import json
import ssl
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path

import pytest
from support.known_issues import KnownIssueError, require_promise
from support.local_cluster import PROJECT_DIRECTORY, TIMEOUT_SECONDS, CommandRunner

from .clients.client_config import copy_config
from .injector.network import get_address, get_namespace
from .injector.sandbox import find_missing_requirement, make_sandbox_command, run_tool
from .injector.testbed import API_PORT, ETCD_CLIENT_PORT, ClusterOptions, Testbed as Cluster, poll_until

# In one trial, an election that an overloaded machine causes could end the fault by chance.
TRIAL_COUNT = 3
INBOUND_QDISC = "tbf rate 4mbit burst 32kb latency 5s"  # At 15 Mbit/s, most runs lose no lease.
OBSERVATION_SECONDS = 90
BROKEN_PROMISE_EXIT_CODE = 3


def is_etcd_leader(testbed: Cluster, node_id: int) -> bool:
    directory = testbed.authority_directory
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "operator.pem", directory / "operator.key")
    with closing(http.client.HTTPSConnection(get_address(node_id), ETCD_CLIENT_PORT, context=context,
                                             timeout=TIMEOUT_SECONDS)) as connection:
        connection.request("POST", "/v3/maintenance/status", "{}")
        status = json.load(connection.getresponse())
    return bool(status.get("leader") == status["header"]["member_id"])


def are_jobs_accepted_beside_small_mtu(output_directory: Path) -> bool:
    input_path, config_file = output_directory / "input.dfa", output_directory / "client.toml"
    runner = CommandRunner()
    runner.run("generate", "random", "--states", 20_000, "-o", input_path)
    runner.environment["DFAMIN_CONFIG"] = str(config_file)
    testbed = Cluster(3, output_directory)
    for trial in range(TRIAL_COUNT):
        testbed.wait_until_redundant()
        leader = poll_until(lambda: [node for node in testbed.machines if is_etcd_leader(testbed, node)],
                            "etcd has a leader")[0]
        endpoints = [f"https://{get_address(node)}:{API_PORT}" for node in testbed.list_other_nodes([leader])]
        copy_config(testbed.config_file, config_file, endpoints)
        with testbed.network.drop_packets(f"ip daddr {get_address(leader)} meta length gt 1400"):
            process = runner.run("submit", f"job-{trial}", input_path, "--retry-timeout", 30, exit_code=None)
            if process.returncode != 0:
                assert "the cluster is unavailable" in process.stderr
                return False
    return True


def are_leases_kept_on_slow_links(output_directory: Path) -> bool:
    def count_expiries() -> int:
        logs = output_directory.glob("node-*.log")
        return sum(path.read_bytes().count(b"has expired; registering again") for path in logs)

    input_path = output_directory / "input.dfa"
    runner = CommandRunner()
    runner.run("generate", "random", "--states", 400_000, "--symbols", 64, "-o", input_path)
    testbed = Cluster(5, output_directory, ClusterOptions(thread_count=16))
    runner.environment["DFAMIN_CONFIG"] = str(testbed.config_file)
    testbed.wait_until_redundant()
    runner.run("upload", "job", input_path)
    digest_option = runner.make_digest_option(input_path)
    input_path.unlink()
    earlier_count = count_expiries()
    for node_id in testbed.machines:
        run_tool("tc", "qdisc", "add", "dev", get_namespace(node_id), "root", *INBOUND_QDISC.split())
    runner.run("submit", "job", "--workers", 1, *digest_option)
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline and count_expiries() == earlier_count:
        time.sleep(1)
    return count_expiries() == earlier_count


@pytest.mark.parametrize("is_promise_kept", [
    pytest.param(check, marks=pytest.mark.xfail(raises=KnownIssueError, strict=fails_in_every_run))
    for check, fails_in_every_run in ((are_jobs_accepted_beside_small_mtu, True),
                                      (are_leases_kept_on_slow_links, False))])
def test_promise_is_kept(tmp_path, is_promise_kept):
    if requirement := find_missing_requirement():
        pytest.skip(requirement)
    command = make_sandbox_command("-m", "tests.faults.test_link_issues", is_promise_kept.__name__, tmp_path)
    exit_code = subprocess.run(command, cwd=PROJECT_DIRECTORY).returncode
    require_promise(exit_code != BROKEN_PROMISE_EXIT_CODE, f"{is_promise_kept.__name__} is false")
    assert exit_code == 0


if __name__ == "__main__":
    sys.exit(0 if globals()[sys.argv[1]](Path(sys.argv[2])) else BROKEN_PROMISE_EXIT_CODE)
