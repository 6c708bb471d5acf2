"""Requests and connections keep a node within `memory_limit_mib`."""

import json
import random
import resource
import socket
import ssl
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest
from support.api_requests import WHOLE_PART
from support.known_issues import expect_failure, poll_until, require_promise
from support.local_cluster import read_process_bytes
from support.machine_cluster import CONNECTION_ERRORS

LIMIT_MIB = 128
CLIENT_COUNT = 32
LANE_BYTE = b"\0"  # It precedes the handshake of a peer.

expect_excess = expect_failure("the peak depends on how many requests overlap")


@pytest.fixture
def node(start_small_cluster):
    return start_small_cluster(1, LIMIT_MIB)


def get_peak_mib(node):
    return read_process_bytes(node.get_process_id(0), "VmHWM") / 2**20


def require_memory_limit(node):
    require_promise((peak_mib := get_peak_mib(node)) <= LIMIT_MIB, f"the peak is {peak_mib:.0f} MiB")


def make_client_hello():
    output = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), output, server_hostname="node").do_handshake()
    return output.read()


@expect_excess
def test_unfinished_peer_handshakes_stay_within_the_limit(node):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    config = tomllib.loads((node.directory / "node-0/node.toml").read_text())
    address, payload = (config["host"], config["peer_port"]), LANE_BYTE + make_client_hello()
    with ExitStack() as stack:
        for _ in range(3000):
            with suppress(OSError):
                stack.enter_context(socket.create_connection(address, timeout=3)).sendall(payload)
        poll_until(lambda: get_peak_mib(node) > LIMIT_MIB, timeout_seconds=3)
    require_memory_limit(node)


@expect_excess
def test_concurrent_job_lists_stay_within_the_limit(node):
    def send_request(*arguments):
        with suppress(*CONNECTION_ERRORS):  # A busy node may refuse or evict a client.
            node.send_request(*arguments)

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(lambda index: send_request("POST", f"/v1/jobs/job-{index}/uploads?checked=1",
                                                     json.dumps(WHOLE_PART)), range(600)))
        list(executor.map(lambda _: send_request("GET", "/v1/jobs"), range(3 * CLIENT_COUNT)))
    require_memory_limit(node)


@expect_excess
def test_job_with_a_large_label_table_stays_within_the_limit(node, small_input, tmp_path):
    generator, table = random.Random(1), tmp_path / "labels.csv"
    with table.open("w") as file:  # 11 MiB when compressed, of at most 12.
        file.write("label,rule_id\n")
        file.writelines(f"{label},{generator.getrandbits(32)}\n" for label in range(1, 2_800_000))
    node.run("submit", "job", small_input, "--label-table", table, "--wait", exit_code=None)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda index: node.run("download", "job", "--part", f"{index}/8", "-o",
                                                 tmp_path / f"part-{index}.dfa", exit_code=None), range(8)))
    require_memory_limit(node)


@expect_failure()
def test_idle_node_does_not_defer_a_part_list_that_it_can_never_hold(node):
    """A client repeats a request that gets 429 without end. A list of many shard files has such a size."""
    response = node.send_request("POST", "/v1/jobs/job/parts?job_id=0", headers={"Content-Length": 48 << 20})
    require_promise(response.status != 429, response.body)
