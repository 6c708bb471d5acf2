"""A TUN device that returns each packet to the kernel after a delay. It needs no netem in the kernel."""

import fcntl
import os
import queue
import random
import struct
import threading
import time

TUNSETIFF = 0x400454CA
IFF_TUN = 0x0001
IFF_NO_PI = 0x1000
MAX_PACKET_BYTES = 65536
DELAY_RANGE_SECONDS = (0.02, 0.06)


def start_delay_line(device_name: str) -> None:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", device_name.encode(), IFF_TUN | IFF_NO_PI))
    packets: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def receive_packets() -> None:
        while packet := os.read(descriptor, MAX_PACKET_BYTES):
            packets.put((time.monotonic() + random.uniform(*DELAY_RANGE_SECONDS), packet))

    def send_packets() -> None:
        while True:
            due_time, packet = packets.get()
            time.sleep(max(0, due_time - time.monotonic()))
            os.write(descriptor, packet)

    for target in (receive_packets, send_packets):
        threading.Thread(target=target, daemon=True).start()
