"""Host names and a name server for the nodes of a loopback pool."""

import re
import socket
import struct
import subprocess
import threading
from pathlib import Path


def set_listen_address(pool, node, host, port):
    path = pool.get_node_directory(node) / "node.toml"
    text = re.sub(r'listen_address = ".*"', f'listen_address = "{host}:{port}"', path.read_text())
    path.write_text(re.sub(r'metrics_address = ".*"\n', "", text))


def replace_system_file(pool, path, text):
    """Bind-mounts a file with `text` over `path`. The caller must have a private mount namespace."""
    source = pool.directory / Path(path).name
    source.write_text(text)
    if path not in pool.mounts:
        subprocess.run(["mount", "--bind", source, path], check=True)
        pool.mounts.append(path)


class NameServer:
    """A UDP name server on a loopback address. `records` maps a host name to its IPv4 addresses."""

    def __init__(self, address, records):
        self.records, self.query_count = records, 0
        self.should_drop = lambda name: False
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.serve_queries, daemon=True).start()

    def serve_queries(self):
        while True:
            query, sender = self.socket.recvfrom(512)
            labels, offset = [], 12
            while query[offset]:
                labels.append(query[offset + 1 : offset + 1 + query[offset]].decode())
                offset += 1 + query[offset]
            name, is_ipv4_query = ".".join(labels), query[offset + 1 : offset + 3] == b"\0\1"
            self.query_count += 1
            if self.should_drop(name):
                continue
            addresses = self.records.get(name, []) if is_ipv4_query else []
            header = query[:2] + struct.pack(">5H", 0x8180 if name in self.records else 0x8183, 1, len(addresses), 0, 0)
            answers = [struct.pack(">3HIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(address) for address in addresses]
            self.socket.sendto(header + query[12 : offset + 5] + b"".join(answers), sender)
