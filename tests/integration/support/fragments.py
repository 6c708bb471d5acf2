"""Finds and damages single fragments in the packs of a cluster."""

import re
import struct
from dataclasses import dataclass
from pathlib import Path

from .local_cluster import LocalCluster

SCRATCH_RETENTION, RESULT_RETENTION = 1, 2
HEADER = struct.Struct("<8s2Q3I4BQ16x")  # See src/storage/fragment_record.h and locator.h.
BLOCK_SIZE = 4096


@dataclass(frozen=True)
class Fragment:
    path: Path
    payload_offset: int
    retention: int
    epoch_number: int  # 0 for an upload.

    def flip_first_bit(self) -> None:
        with open(self.path, "r+b") as file:
            file.seek(self.payload_offset)
            value = file.read(1)[0]
            file.seek(self.payload_offset)
            file.write(bytes([value ^ 1]))


def list_fragments(cluster: LocalCluster, job_id: int) -> list[Fragment]:
    """Returns those of node 0, in the order of writing within each pack."""
    fragments = []
    for path in sorted(cluster.directory.glob("node-0/data/fragments/*.pack")):
        try:
            content = path.read_bytes()
        except FileNotFoundError:  # An earlier job's pack, or one of unused segments.
            continue
        for match in re.finditer(b"DFAFRAG1" + re.escape(struct.pack("<Q", job_id)), content):
            *_, stripe_and_epoch, _, _, data_count, _, retention, size = HEADER.unpack_from(
                content, match.start())
            block_count = -(-size // (data_count * BLOCK_SIZE))
            payload_offset = match.start() + HEADER.size + 8 * block_count
            fragments.append(Fragment(path, payload_offset, retention, stripe_and_epoch >> 8))
    return fragments
