"""Two network namespaces, joined by a relay between TUN devices that has a rate, a delay and a drop-tail queue."""

import contextlib
import os
import select
import threading
import time
from collections import Counter, deque
from collections.abc import Iterator
from dataclasses import dataclass, field

from network_namespaces import create_namespace, run_in_namespace

POOL_NAMESPACE, CLIENT_NAMESPACE = (f"jesper{role}{os.getpid()}" for role in "PC")
POOL_ADDRESS, CLIENT_ADDRESS = "192.0.2.1", "192.0.2.2"
ETHERNET_HEADER_BYTES = 14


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


@contextlib.contextmanager
def create_link(link: Link) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        devices = {}
        for namespace, address in [(POOL_NAMESPACE, POOL_ADDRESS), (CLIENT_NAMESPACE, CLIENT_ADDRESS)]:
            devices[namespace] = stack.enter_context(create_namespace(namespace, f"{address}/24", mtu=1500))
            run_in_namespace(namespace, f"ip route replace 192.0.2.0/24 dev wan congctl {link.congestion_control}")
        for sender, receiver in [(POOL_NAMESPACE, CLIENT_NAMESPACE), (CLIENT_NAMESPACE, POOL_NAMESPACE)]:
            arguments = (sender, devices[sender], devices[receiver])
            threading.Thread(target=link.run_relay, args=arguments, daemon=True).start()
        yield
