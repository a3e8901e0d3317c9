"""Two network namespaces, joined by a relay between TUN devices that has a rate, a delay and a drop-tail queue."""

import contextlib
import fcntl
import os
import select
import struct
import subprocess
import threading
import time
from collections import Counter, deque
from collections.abc import Iterator
from dataclasses import dataclass, field

POOL_NAMESPACE, CLIENT_NAMESPACE = (f"jesper{role}{os.getpid()}" for role in "PC")
POOL_ADDRESS, CLIENT_ADDRESS = "192.0.2.1", "192.0.2.2"
ETHERNET_HEADER_BYTES = 14
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


@dataclass
class Link:
    rate_mbit: float
    round_trip_ms: int
    queue_ms: int
    congestion_control: str
    # The bytes that have passed the queue, by the sender's namespace.
    sent_bytes: Counter[str] = field(default_factory=Counter)

    def run_relay(self, sender: str, source: int, destination: int) -> None:
        # The devices fail once they are deleted with their namespaces.
        with contextlib.suppress(OSError):
            self.relay_packets(sender, source, destination)

    def relay_packets(self, sender: str, source: int, destination: int) -> None:
        packets: deque[tuple[float, bytes]] = deque()
        idle_at = 0.0
        while True:
            timeout = max(0, packets[0][0] - time.monotonic()) if packets else None
            if select.select([source], [], [], timeout)[0]:
                packet, now = os.read(source, 2048), time.monotonic()
                if idle_at - now < self.queue_ms / 1000:
                    frame_bytes = len(packet) + ETHERNET_HEADER_BYTES
                    self.sent_bytes[sender] += frame_bytes
                    idle_at = max(idle_at, now) + frame_bytes * 8 / self.rate_mbit / 1e6
                    packets.append((idle_at + self.round_trip_ms / 2000, packet))
            while packets and packets[0][0] <= time.monotonic():
                os.write(destination, packets.popleft()[1])


def run_in_namespace(namespace: str, command_line: str, *, check: bool = True) -> subprocess.CompletedProcess[bytes]:
    command = ["ip", "netns", "exec", namespace, *command_line.split()]
    return subprocess.run(command, stdout=subprocess.PIPE, check=check)


@contextlib.contextmanager
def create_link(link: Link) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        devices = {}
        for namespace, address in [(POOL_NAMESPACE, POOL_ADDRESS), (CLIENT_NAMESPACE, CLIENT_ADDRESS)]:
            subprocess.check_call(["ip", "netns", "add", namespace])
            stack.callback(subprocess.check_call, ["ip", "netns", "delete", namespace])
            devices[namespace] = os.open("/dev/net/tun", os.O_RDWR)
            fcntl.ioctl(devices[namespace], TUNSETIFF, struct.pack("16sH22x", namespace.encode(), IFF_TUN | IFF_NO_PI))
            subprocess.check_call(["ip", "link", "set", namespace, "netns", namespace, "name", "wan"])
            for command in [
                f"address add {address}/24 dev wan",
                "link set wan mtu 1500 txqueuelen 10000 up",
                "link set lo up",
                f"route replace 192.0.2.0/24 dev wan congctl {link.congestion_control}",
            ]:
                run_in_namespace(namespace, f"ip {command}")
        for sender, receiver in [(POOL_NAMESPACE, CLIENT_NAMESPACE), (CLIENT_NAMESPACE, POOL_NAMESPACE)]:
            arguments = (sender, devices[sender], devices[receiver])
            threading.Thread(target=link.run_relay, args=arguments, daemon=True).start()
        yield
