"""A minimal DNS server for private networks."""

import socket
import struct
import threading
from collections.abc import Callable

DNS_PORT = 53
HEADER = struct.Struct(">6H")
RESPONSE_FLAGS = 0x8580
ADDRESS_TYPE = b"\0\1"
# Refers to the name in the question, and has a time to live of 0. The IPv4 address follows.
ANSWER_PREFIX = struct.pack(">3HIH", 0xC00C, 1, 1, 0, 4)


def start_name_server(address: str, resolve_label: Callable[[str], str | None]) -> None:
    """`resolve_label` maps the first label of a name to an IPv4 address, or to None for no reply."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((address, DNS_PORT))

    def serve_queries() -> None:
        while True:
            query, client = server.recvfrom(512)
            question = query[HEADER.size:query.index(0, HEADER.size) + 5]
            if result := resolve_label(question[1:1 + question[0]].decode()):
                answer_count = int(question[-4:-2] == ADDRESS_TYPE)
                header = HEADER.pack(HEADER.unpack_from(query)[0], RESPONSE_FLAGS, 1, answer_count, 0, 0)
                server.sendto(header + question + (ANSWER_PREFIX + socket.inet_aton(result)) * answer_count,
                              client)

    threading.Thread(target=serve_queries, daemon=True).start()
