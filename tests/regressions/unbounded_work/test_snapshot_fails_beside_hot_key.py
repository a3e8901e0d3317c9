"""A namespace has 400,000 small records and, after them in key order, a status key that the lab overwrites
continuously. "Writes can continue meanwhile", so `snapshot create` must succeed.

The snapshot's client has a round trip of 40 ms to the nodes, as between sites; the writing client has none.
With `--control` the status key sorts before the records, and everything else is equal.
"""

import asyncio
import contextlib
import subprocess
import threading
import time
from pathlib import Path

import jesper
import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require

RECORD_COUNT, WRITER_TASK_COUNT, MAX_UPDATE_COUNT = 400_000, 200, 1_500_000
METADATA = {"state": "s" * 1000}
PROXY_PORT, DELAY_SECONDS = 3128, 0.04


async def forward_bytes(reader, writer, delay_seconds):
    queue = asyncio.Queue()

    async def write_queued_bytes():
        while (item := await queue.get())[1]:
            await asyncio.sleep(item[0] - time.monotonic())
            writer.write(item[1])
        writer.close()

    task = asyncio.create_task(write_queued_bytes())
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 22):
            queue.put_nowait((time.monotonic() + delay_seconds, data))
    queue.put_nowait((0, b""))
    await task


async def run_proxy():
    """An HTTP CONNECT proxy that delays the nodes' replies by DELAY_SECONDS."""

    async def serve_connection(reader, writer):
        host, port = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode().rsplit(":", 1)
        node_reader, node_writer = await asyncio.open_connection(host, port, limit=1 << 22)
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(forward_bytes(reader, node_writer, 0), forward_bytes(node_reader, writer, DELAY_SECONDS))

    await (await asyncio.start_server(serve_connection, "127.0.0.1", PROXY_PORT)).serve_forever()


async def overwrite_key(config, address, stop_event, versions):
    async with jesper.AsyncClient(config, timeout=30) as client:

        async def run_writer():
            while not stop_event.is_set() and len(versions) < MAX_UPDATE_COUNT:
                versions.append((await client.put(address, b"12.5", metadata=METADATA)).version)
                await asyncio.sleep(0.01)

        await asyncio.gather(*(run_writer() for _ in range(WRITER_TASK_COUNT)))


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a key that is overwritten often fails the snapshot's verification", strict=False)
def test_snapshot_fails_beside_hot_key(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="3s") as pool:
        pool.start_all()
        config = str(pool.directory / "lab-00" / "client.toml")
        client = jesper.Client(config, timeout=30)
        client.create_namespace("raw", shared=True)
        client.put_many((f"lab-00:raw/samples/{index:08}", b"v") for index in range(RECORD_COUNT))
        threading.Thread(target=asyncio.run, args=(run_proxy(),), daemon=True).start()
        distant_config = pool.directory / "lab-00" / "distant.toml"
        distant_config.write_text(f'proxy = "http://127.0.0.1:{PROXY_PORT}"\n' + Path(config).read_text())
        distant_config.chmod(0o600)
        stop_event, versions = threading.Event(), []
        address = "lab-00:raw/progress" if is_control else "lab-00:raw/status"
        writer = threading.Thread(target=asyncio.run, args=(overwrite_key(config, address, stop_event, versions),))
        writer.start()
        try:
            while len(versions) < 250_000 and writer.is_alive():
                time.sleep(0.5)
            first_count, start = len(versions), time.monotonic()
            result = subprocess.run(
                [
                    pool.binary,
                    "--config",
                    distant_config,
                    "--timeout",
                    "30s",
                    "snapshot",
                    "create",
                    "paper",
                    "--namespace",
                    "raw",
                ],
                capture_output=True,
                text=True,
                timeout=200,
            )
            summary = f"{len(versions) - first_count} updates in its {time.monotonic() - start:.0f} s"
        finally:
            stop_event.set()
            writer.join()
        print(f"snapshot create exited with {result.returncode}; {summary}")
        require((result.returncode in (0, 6)), f"snapshot create exited with {result.returncode}: {result.stderr}")
        assert result.returncode != 6, (
            f"expected a snapshot; got exit code 6 (verification failed) after {summary}: {result.stderr.strip()}"
        )
