"""Counts the machines with which this one communicates, from the kernel's TCP statistics."""

import re
import socket
import subprocess


class PeerSampler:
    """Does not see datagrams, or a connection that opens and closes between two samples."""

    def __init__(self, peer_hosts: list[str]) -> None:
        self.peer_addresses = set(map(socket.gethostbyname, peer_hosts))
        # By peer address, peer port and local endpoint.
        self.received_bytes: dict[tuple[str, str, str], int] = {}

    def sample_peers(self) -> dict[str, int]:
        """Returns the counts since the previous call. A peer is new if it had no connection then."""
        command = ["ss", "--tcp", "--info", "--numeric", "--no-header", "--oneline", "-4", "state", "established"]
        output = subprocess.check_output(command, text=True)
        rows = re.findall(r"^\d+ +\d+ +(\S+) +(\S+):(\d+) .* bytes_received:(\d+)", output, re.MULTILINE)
        previous = self.received_bytes
        current = {(peer, port, local): int(count) for local, peer, port, count in rows if peer in self.peer_addresses}
        self.received_bytes = current
        return {
            "active_peers": len({key[0] for key, count in current.items() if count != previous.get(key)}),
            "new_peers": len({key[0] for key in current} - {key[0] for key in previous}),
            "new_connections": len(current.keys() - previous.keys()),
        }
