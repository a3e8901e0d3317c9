"""An HTTP CONNECT proxy on loopback, which connects only to loopback addresses."""

import base64
import contextlib
import ipaddress
import socket
import threading


class ConnectProxy:
    def __init__(self, credentials=None):
        """`credentials` is the required USER:PASSWORD, or None."""
        self.credentials = credentials
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            threading.Thread(target=self.serve_connection, args=(self.listener.accept()[0],), daemon=True).start()

    def serve_connection(self, client):
        with client, contextlib.suppress(OSError):
            request = b""
            while not request.endswith(b"\r\n\r\n"):
                if not (byte := client.recv(1)):
                    return
                request += byte
            if self.credentials and base64.b64encode(self.credentials.encode()) not in request:
                return client.sendall(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
            host, port = request.split()[1].decode().rsplit(":", 1)
            if not ipaddress.ip_address(host).is_loopback:
                return client.sendall(b"HTTP/1.1 403 Forbidden\r\n\r\n")
            with socket.create_connection((host, int(port))) as node:
                client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                threading.Thread(target=forward_bytes, args=(node, client), daemon=True).start()
                forward_bytes(client, node)


def forward_bytes(source, destination):
    """Copies until the end of `source` or an error, and then closes the sending side of `destination`."""
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_WR)
