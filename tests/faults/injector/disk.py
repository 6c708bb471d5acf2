"""A machine's disk: ext4 on a loop device, so that a power loss affects every process, including etcd."""

import fcntl
import os
import shutil
import struct
import subprocess
from pathlib import Path

from .sandbox import run_tool

IMAGE_SIZE = "3G"  # The image is sparse.
LOOP_DEVICE_MAJOR = 7
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
# The file system writes as little as it may without an fsync.
MOUNT_OPTIONS = "noauto_da_alloc,commit=600,noinit_itable"


class Disk:
    def __init__(self, mount_point: Path) -> None:
        self.mount_point = mount_point
        self.image = mount_point.with_suffix(".img")
        self._filler_file = mount_point / "filler"
        mount_point.mkdir()
        run_tool("truncate", "--size", IMAGE_SIZE, self.image)
        run_tool("mkfs.ext4", "-q", "-m", 0, "-N", 8192, "-J", "size=16", self.image)
        self.mount_image()

    def mount_image(self) -> None:
        # `mount -o loop` would reuse the previous device, and with it a file system that is still shut down.
        device = subprocess.check_output(["losetup", "--find", "--show", self.image], text=True).strip()
        try:
            run_tool("mount", "-o", MOUNT_OPTIONS, device, self.mount_point)
        finally:
            run_tool("losetup", "--detach", device)  # Takes effect when the device is unmounted.

    def unmount_image(self) -> None:
        run_tool("umount", self.mount_point)

    def sync_writes(self) -> None:
        run_tool("sync", "--file-system", self.mount_point)

    def shut_down(self) -> None:
        """Every later operation fails with EIO, and unsynced writes are lost."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            if os.major(os.fstat(descriptor).st_dev) != LOOP_DEVICE_MAJOR or not self.mount_point.is_mount():
                raise RuntimeError(f"{self.mount_point} is not the mount point of a loop device")
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def drop_unsynced_writes(self) -> None:
        """Requires that no process uses the disk."""
        self.shut_down()
        self.unmount_image()
        self.mount_image()

    def fill_space(self, free_bytes: int) -> None:
        """With `free_bytes` 0, fallocate takes every block and then fails."""
        usage = shutil.disk_usage(self.mount_point)
        size = usage.free - free_bytes if free_bytes else usage.total
        subprocess.run(["fallocate", "--length", str(size), self._filler_file], capture_output=True,
                       check=free_bytes > 0)

    def release_space(self) -> None:
        self._filler_file.unlink(missing_ok=True)
        self.sync_writes()
