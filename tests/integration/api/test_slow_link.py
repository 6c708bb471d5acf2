"""Transfers over a link that buffers what it is sent, and delivers it slowly."""

import socket
import socketserver
import threading
import time
from contextlib import contextmanager, suppress

BLOCK_SIZE = 4096
BYTES_PER_SECOND = 125_000


def relay_slowly(source, destination):
    with suppress(OSError):
        while block := source.recv(BLOCK_SIZE):
            time.sleep(len(block) / BYTES_PER_SECOND)
            destination.sendall(block)
        destination.shutdown(socket.SHUT_WR)


@contextmanager
def run_slow_link(node_address):
    """Yields the address of a relay to `node_address`."""
    def relay_connection(client, *_):
        with socket.create_connection(node_address) as node:
            threading.Thread(target=relay_slowly, args=(node, client), daemon=True).start()
            relay_slowly(client, node)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), relay_connection) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server.server_address
        finally:
            server.shutdown()


def test_transfers_over_one_megabit_per_second_need_no_retry(cluster, job_name, tmp_path):
    input_path, output_path = tmp_path / "input.dfa", tmp_path / "output.dfa"
    cluster.run("generate", "random", "--states", 7000, "--reduction", 1, "-o", input_path)
    config_file = tmp_path / "client.toml"
    options = ["--config", config_file, "--retry-timeout", 0]
    with run_slow_link(cluster.get_address()) as address:
        cluster.write_client_config(config_file, address)
        summary = cluster.run_json("upload", job_name, input_path, *options)
        status = cluster.run_json("submit", job_name, "--wait", *cluster.make_digest_option(input_path))
        cluster.run("download", job_name, "-o", output_path, *options)

    assert summary["sent_bytes"] > 5 * BYTES_PER_SECOND
    assert cluster.run_json("info", output_path)["digest"] == status["digest"]
