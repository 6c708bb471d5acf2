"""A TLS proxy for the GET requests of a client, which stands in for a fault in the memory of node 0."""

import http.server
import ssl
import threading
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Callable, Iterator

from .local_cluster import LocalCluster


@contextmanager
def run_response_proxy(cluster: LocalCluster, config_file: Path,
                       edit_body: Callable[[str, bytes], bytes]) -> Iterator[None]:
    """Writes a client configuration to `config_file`. `edit_body` gets each target and response body."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self) -> None:
            response = cluster.send_request("GET", self.path)
            body = edit_body(self.path, response.body)
            self.send_response(response.status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_: Any) -> None:
            pass

    credentials = cluster.directory / "node-0"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(next(credentials.rglob("node.pem")), next(credentials.rglob("node.key")))
    with http.server.ThreadingHTTPServer((cluster.get_address()[0], 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        cluster.write_client_config(config_file, server.server_address)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()
