"""Segments of an upload, sent one by one."""

import json
import re
import struct
from urllib.parse import urlencode

STORAGE_TIMEOUT_SECONDS = 20
STATE_COUNT = 4
SHAPE = {"state_count": STATE_COUNT, "symbol_count": 1, "start_state": 0}
PART = {"shape": SHAPE, "first_state": 0, "row_count": STATE_COUNT}


def encode_segment(position, states):
    """Returns one uncompressed permuted piece, whose rows are all zero."""
    def encode_array(type_code, values):
        return struct.pack(f"<Q{len(values)}{type_code}", len(values), *values)

    count = len(states)
    rows = [("I", [0] * count), ("H", range(count)), ("B", []), ("H", [1] * count), ("H", []),
            ("I", [0] * count)]
    piece = (struct.pack("<BI", 4, 1) + encode_array("B", [1, count, 8, 0, *states]) + b"\x01"
             + b"".join(encode_array(*array) for array in rows))
    return struct.pack("<5I", 2, 1, position, count, len(piece)) + piece


def send_segment(cluster, job_name, job_id, position, states):
    """Returns the checksum and the receipt."""
    def send_request(checksum):
        query = urlencode({**SHAPE, "first_state": 0, "row_count": STATE_COUNT, "job_id": job_id,
                           "checksum": checksum})
        return json.loads(cluster.send_request("POST", f"/v1/jobs/{job_name}/segments?{query}",
                                               encode_segment(position, states)).body)

    checksum = int(re.findall(r"checksum is (\w{16})", send_request(0)["error"])[0], 16)
    return checksum, send_request(checksum)
