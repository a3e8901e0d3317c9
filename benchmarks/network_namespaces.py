"""Network namespaces whose only link is a TUN device that the caller relays. They need root and `ip`."""

import contextlib
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
DEVICE_NAME = "wan"


def run_in_namespace(namespace: str, command_line: str, *, check: bool = True) -> subprocess.CompletedProcess[bytes]:
    command = ["ip", "netns", "exec", namespace, *command_line.split()]
    return subprocess.run(command, stdout=subprocess.PIPE, check=check)


@contextlib.contextmanager
def create_namespace(namespace: str, interface_address: str, mtu: int) -> Iterator[int]:
    """Yields the descriptor of the device. `namespace` has at most 15 characters."""
    subprocess.check_call(["ip", "netns", "add", namespace])
    try:
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", namespace.encode(), IFF_TUN | IFF_NO_PI))
        subprocess.check_call(["ip", "link", "set", namespace, "netns", namespace, "name", DEVICE_NAME])
        for command in [
            f"address add {interface_address} dev {DEVICE_NAME}",
            f"link set {DEVICE_NAME} mtu {mtu} txqueuelen 10000 up",
            "link set lo up",
        ]:
            subprocess.check_call(["ip", "-netns", namespace, *command.split()])
        yield descriptor
    finally:
        subprocess.check_call(["ip", "netns", "delete", namespace])
