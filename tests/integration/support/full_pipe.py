"""Blocks the writers of a pipe."""

import os
from contextlib import suppress


def fill_pipe(write_descriptor: int) -> None:
    """Writes newlines until the pipe is full. `write_descriptor` stays in blocking mode."""
    descriptor = os.open(f"/proc/self/fd/{write_descriptor}", os.O_WRONLY | os.O_NONBLOCK)
    with suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n")
    os.close(descriptor)
