"""Counts TCP segments per request and response on sparse loopback connections, for each socket option."""

import socket
import struct
import time

CONNECTION_COUNT = 20
EXCHANGE_COUNT = 10
TCP_DELACK_MAX_US = 46
SEGMENTS_OUT_OFFSET = 136  # tcpi_segs_out in struct tcp_info


def count_segments(sockets: list[socket.socket]) -> int:
    infos = (
        each.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256) for each in sockets
    )
    return sum(struct.unpack_from("I", info, SEGMENTS_OUT_OFFSET)[0] for info in infos)


def measure_segments(interval: float, delays_acks: bool) -> float:
    listener = socket.create_server(("127.0.0.1", 0))
    pairs = [
        (socket.create_connection(listener.getsockname()), listener.accept()[0])
        for _ in range(CONNECTION_COUNT)
    ]
    sockets = [each for pair in pairs for each in pair]
    before = count_segments(sockets)
    for _ in range(EXCHANGE_COUNT):
        for each in sockets if delays_acks else []:
            each.setsockopt(socket.IPPROTO_TCP, TCP_DELACK_MAX_US, 200_000)
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
        for client, server in pairs:
            client.send(bytes(100))
            server.send(server.recv(100))
            client.recv(100)
        time.sleep(interval)
    return (count_segments(sockets) - before) / CONNECTION_COUNT / EXCHANGE_COUNT


for interval in [0.02, 0.08, 0.3]:
    print(
        f"{interval} s: default {measure_segments(interval, False)}, options {measure_segments(interval, True)}"
    )
try:
    socket.socket().setsockopt(socket.IPPROTO_TCP, TCP_DELACK_MAX_US, 500_000)
except OSError as error:
    print(f"TCP_DELACK_MAX_US of 500 ms: {error}")
