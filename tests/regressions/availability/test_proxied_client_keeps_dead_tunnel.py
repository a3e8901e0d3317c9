"""A firewall between a site and the pool loses its state: it drops the packets of all existing flows, and passes new
ones. A running client must connect again and work within 150 s.

The client uses an ordinary HTTP proxy inside the site. With `--control` it dials the nodes directly.
"""

import asyncio
import os
import subprocess
import threading
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require

PROXY_PORT, RECOVERY_TIMEOUT_SECONDS, ADDRESS = 3128, 150, "lab-00:raw/key"


async def forward_bytes(reader, writer):
    try:
        while piece := await reader.read(1 << 16):
            writer.write(piece)
            await writer.drain()
    except OSError:
        pass
    writer.close()


async def handle_connection(reader, writer):
    host, port = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode().rsplit(":", 1)
    node_reader, node_writer = await asyncio.open_connection(host, int(port))
    writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
    await asyncio.gather(forward_bytes(reader, node_writer), forward_bytes(node_reader, writer))


async def serve_proxy():
    await (await asyncio.start_server(handle_connection, "127.0.0.1", PROXY_PORT)).serve_forever()


def drop_existing_flows():
    """Drops both directions of this process's TCP connections to nodes, and all of its datagrams."""
    lines = subprocess.run(["ss", "-Htuanp"], capture_output=True, text=True, check=True).stdout.splitlines()
    rules = []
    for protocol, _, _, _, local, peer, *_ in (line.split() for line in lines if f"pid={os.getpid()}," in line):
        local_port, peer_port = local.rpartition(":")[2], peer.rpartition(":")[2]
        if str(PROXY_PORT) not in (local_port, peer_port):
            rules += [f"{protocol} sport {local_port} drop", f"{protocol} dport {local_port} drop"]
    require(rules, "the client has no connection to a node")
    chain = "type filter hook input priority 0; " + "; ".join(rules)
    subprocess.run(
        ["nft", "-f", "-"], input=f"table inet faults {{ chain input {{ {chain}; }}\n}}\n", text=True, check=True
    )


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a client never replaces a silent tunnel", strict=False)
def test_proxied_client_keeps_dead_tunnel(is_control):
    import jesper

    threading.Thread(target=asyncio.run, args=(serve_proxy(),), daemon=True).start()
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="3s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", timeout="20s")
        config = pool.directory / "lab-00" / "site.toml"
        proxy_setting = "" if is_control else f'proxy = "http://127.0.0.1:{PROXY_PORT}"\n'
        config.write_text(proxy_setting + config.with_name("client.toml").read_text())
        client = jesper.Client(config)
        client.put(ADDRESS, b"first")
        client.get(ADDRESS)
        drop_existing_flows()
        start = time.monotonic()
        while time.monotonic() - start < RECOVERY_TIMEOUT_SECONDS:
            try:
                client.put(ADDRESS, b"second")
                client.get(ADDRESS)
                return
            except jesper.UnavailableError as error:
                last_error = error
                time.sleep(1)
        # A new process with the same config shows that the proxy and the pool work.
        subprocess.run(
            [pool.binary, "--config", config, "put", "-", ADDRESS],
            input=b"third",
            check=True,
            stdout=subprocess.DEVNULL,
        )
        raise AssertionError(
            f"expected the client to connect again; after {RECOVERY_TIMEOUT_SECONDS} s it still fails with "
            f"{str(last_error)[:90]!r}, while a new process writes through the same proxy"
        )
