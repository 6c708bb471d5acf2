"""Private mount, network and PID namespaces. The kernel frees all that is in them when the harness ends."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from support.earlier_releases import MISSING_BINARY_MESSAGE, PREVIOUS_BINARY
from support.local_cluster import BINARY

UNSHARE_COMMAND = ("unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc")
STATE_DIRECTORY = Path("/run")  # A private tmpfs. `ip netns` keeps its files here too.


def run_tool(*arguments: object, standard_input: str | None = None) -> None:
    subprocess.run(list(map(str, arguments)), input=standard_input, text=True, check=True)


def find_missing_requirement() -> str | None:
    if os.geteuid() != 0:
        return "fault injection requires root, for network namespaces and loop devices"
    for tool in ("unshare", "ip", "ss", "tc", "nft", "losetup", "mkfs.ext4", "pgrep"):
        if not shutil.which(tool):
            return f"fault injection requires the program {tool}"
    for device in ("/dev/loop-control", "/dev/net/tun"):
        if not Path(device).exists():
            return f"fault injection requires {device}"
    if subprocess.run([*UNSHARE_COMMAND, "true"], capture_output=True).returncode != 0:
        return "fault injection requires the permission to create namespaces"
    return None


def make_sandbox_command(*python_arguments: object) -> list[str]:
    return ["setpriv", "--pdeathsig", "KILL", *UNSHARE_COMMAND, sys.executable, *map(str, python_arguments)]


def is_in_sandbox() -> bool:
    return os.getpid() == 1


def initialize_sandbox() -> None:
    if not is_in_sandbox():
        raise RuntimeError("this process must be started with make_sandbox_command")
    run_tool("mount", "-t", "tmpfs", "tmpfs", STATE_DIRECTORY)
    # Unmounting a disk must also unmount it in the mount namespaces of the nodes.
    run_tool("mount", "--make-shared", STATE_DIRECTORY)


def install_previous_release() -> None:
    """Every node and client that starts in the sandbox from now on runs the previous release."""
    if not PREVIOUS_BINARY:
        raise RuntimeError(MISSING_BINARY_MESSAGE)
    run_tool("mount", "--bind", PREVIOUS_BINARY, BINARY)


def install_current_release() -> None:
    """As after the installation of a package, running processes keep their program."""
    run_tool("umount", "--lazy", BINARY)
