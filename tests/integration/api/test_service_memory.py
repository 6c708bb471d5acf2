"""Connections and request bodies stay within the services' share of a node's memory."""

import resource
import selectors
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest
from support.local_cluster import read_process_bytes, wait_until

MEBIBYTE = 1 << 20
PARTS_TARGET = "/v1/jobs/job/parts?job_id=0"
SEGMENT_TARGET = ("/v1/jobs/job/segments?job_id={}&state_count=20000&symbol_count=64&start_state=0"
                  "&first_state=0&row_count=20000&checksum=0")


@pytest.mark.parametrize("first_bytes", [b"", b"\x16"], ids=["silent", "partial_handshake"])
def test_connections_without_a_token_take_no_memory_from_a_job(start_small_cluster, tmp_path, first_bytes):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = start_small_cluster(1, 128)
    path = tmp_path / "input.dfa"
    cluster.run("generate", "layered", "--states", 50_000, "--symbols", 8, "--depth", 2000, "-o", path)
    with ExitStack() as stack:
        for _ in range(1000):
            stack.enter_context(socket.create_connection(cluster.get_address())).sendall(first_bytes)
        status = cluster.run_json("submit", "job", path, "--wait")
    assert "memory" not in str(status["recoveries"])
    assert read_process_bytes(cluster.get_process_id(0), "VmHWM") <= 128 * MEBIBYTE


def list_jobs_on(cluster, connection):
    token = cluster.load_config()["token"]
    connection.request("GET", "/v1/jobs", headers={"Authorization": f"Bearer {token}"})
    assert connection.getresponse().read() == b"[]"


def test_clients_beyond_the_sessions_of_a_small_node_are_served(start_small_cluster):
    cluster = start_small_cluster(1, 128)
    with ExitStack() as stack:
        for _ in range(150):
            list_jobs_on(cluster, stack.enter_context(closing(cluster.open_connection())))
        slow_connection = stack.enter_context(closing(cluster.open_connection()))
        slow_connection.connect()
        time.sleep(1)  # Twice the time after which an unauthenticated session can be evicted.
        list_jobs_on(cluster, stack.enter_context(closing(cluster.open_connection())))
        list_jobs_on(cluster, slow_connection)


def test_stalled_handshakes_that_reconnect_lock_out_no_client(start_small_cluster):
    cluster = start_small_cluster(1, 128)
    address = cluster.get_address()
    with selectors.DefaultSelector() as selector, ThreadPoolExecutor(1) as executor:
        def stall_handshake():
            connection = socket.create_connection(address)
            connection.sendall(b"\x16")
            selector.register(connection, selectors.EVENT_READ)

        for _ in range(500):
            stall_handshake()
        commands = executor.submit(lambda: [cluster.run("jobs") for _ in range(5)])
        while not commands.done():
            for key, _ in selector.select(timeout=0.1):
                selector.unregister(key.fileobj).fileobj.close()
                stall_handshake()
        for key in selector.get_map().values():
            key.fileobj.close()
    commands.result()


@pytest.mark.compute_bound
def test_long_polls_leave_sessions_for_other_clients(start_small_cluster, small_input):
    cluster = start_small_cluster(1, 128)
    cluster.run("upload", "job", small_input)
    with ExitStack() as stack:
        waits = [stack.enter_context(cluster.start_process("wait", "job", stderr=subprocess.PIPE))
                 for _ in range(100)]
        for process in waits:
            assert process.stderr.readline()
        for _ in range(5):
            cluster.run("status", "job")
        cluster.run("submit", "job", *cluster.make_digest_option(small_input))
        assert {process.wait() for process in waits} == {0}


def make_segment_with_many_states(row_count):
    """Returns 4 MiB: a permuted piece whose list of states declares 2^28 entries."""
    states = b"\x01\x80\x80\x80\x80\x01" + bytes(4 * MEBIBYTE)
    piece = b"\x04" + struct.pack("<IQ", 1, len(states)) + states
    return struct.pack("<5I", 2, 1, 0, row_count, len(piece)) + piece


def test_malformed_bodies_stay_within_the_memory_limit(start_small_cluster, small_input):
    cluster = start_small_cluster(1, 128)
    cluster.run("upload", "job", small_input)
    size = 12 * MEBIBYTE
    patterns = [(b"", b"["), (b"[", b"0,"), (b"[", b"[],"), (b'["', b"a"), (b"[", b"\n"),
                (b'[{"members":[', b"{},"), (b'[{"receipts":[', b"null,")]
    for prefix, element in patterns:
        body = prefix + element * (size // len(element))
        assert cluster.send_request("POST", PARTS_TARGET, body).status == 400
    segment_target = SEGMENT_TARGET.format(cluster.run_json("status", "job")["job_id"])
    for row_count in (3, 1 << 28):
        segment = make_segment_with_many_states(row_count)
        assert cluster.send_request("POST", segment_target, segment).status in (400, 422)
    with ThreadPoolExecutor(32) as executor:
        responses = executor.map(lambda body: cluster.send_request("POST", PARTS_TARGET, body),
                                 [b"[" * (64 << 10)] * 200)
        assert {response.status for response in responses} == {400}
    assert read_process_bytes(cluster.get_process_id(0), "VmHWM") <= 128 * MEBIBYTE


def test_idle_node_keeps_warm_memory_that_a_job_reuses(start_small_cluster, small_input):
    cluster = start_small_cluster(1, 512)
    assert read_process_bytes(cluster.get_process_id(0), "VmRSS") < 200 * MEBIBYTE
    cluster.stop_nodes()
    [config_file] = cluster.directory.glob("node-*/node.toml")
    config_file.write_text(f"warm_memory_mib = 200\n{config_file.read_text()}")
    cluster.start_nodes()
    wait_until(lambda: read_process_bytes(cluster.get_process_id(0), "VmRSS") >= 200 * MEBIBYTE)
    assert cluster.run_json("submit", "job", small_input, "--wait")["state"] == "complete"
    assert 200 * MEBIBYTE <= read_process_bytes(cluster.get_process_id(0), "VmRSS") < 300 * MEBIBYTE
