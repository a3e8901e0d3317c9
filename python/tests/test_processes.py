"""Threads, signals, `multiprocessing` and `fork`."""

import asyncio
import contextlib
import gc
import multiprocessing
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import pytest

import jesper

pytestmark = pytest.mark.filterwarnings("ignore:.*multi-threaded.*:DeprecationWarning")


def run_in_fork(function, *arguments):
    process = multiprocessing.get_context("fork").Process(target=function, args=arguments, daemon=True)
    process.start()
    process.join(120)
    assert process.exitcode == 0


def increment_counter(client, address):
    while True:
        current = client.get(address)
        with contextlib.suppress(jesper.ConflictError):
            return current, client.put(address, b"%d" % (int(current.value) + 1), if_version=current.version)


@pytest.mark.parametrize("start_method", ["fork", "forkserver", "spawn"])
def test_multiprocessing_workers_share_a_client_and_return_results(client, private_root, start_method):
    address = f"{private_root}/counter"
    client.put(address, b"0")
    with multiprocessing.get_context(start_method).Pool(3) as workers:
        results = workers.starmap_async(increment_counter, [(client, address)] * 12).get(120)
    assert sorted((int(current.value), saved.version) for current, saved in results) == list(enumerate(range(2, 14)))
    assert client.get(address).value == b"12"


def test_fork_under_load_inherits_no_watermark_lock(client, root):
    is_finished = threading.Event()

    def write_batches():
        while not is_finished.is_set():
            client.put_many((f"{root}/load/{index}", b"") for index in range(20))

    def write_in_child(index):
        assert not [path for path in Path("/proc/self/fd").iterdir() if path.resolve().suffix == ".lock"]
        client.put(f"{root}/child/{index}", b"")

    with ThreadPoolExecutor(2) as threads:
        writers = [threads.submit(write_batches) for _ in range(2)]
        try:
            for index in range(40):
                run_in_fork(write_in_child, index)
        finally:
            is_finished.set()
        for writer in writers:
            writer.result()
    assert len(list(client.list(f"{root}/child/"))) == 40


def test_a_child_neither_uses_nor_breaks_inherited_streams(client, root, large_value):
    client.put(f"{root}/a", large_value)
    streams = {"pieces": client.get_stream(f"{root}/a"), "writer": client.open_writer(f"{root}/b")}
    streams["writer"].write(large_value)
    async_client, filesystem = jesper.AsyncClient(timeout=60), fsspec.filesystem("jesper", timeout=60)

    def read_sizes():
        assert asyncio.run(async_client.stat(f"{root}/a")).size == filesystem.size(f"{root}/a") == len(large_value)

    def use_inherited_objects():
        with pytest.raises(jesper.InvalidArgumentError, match="after a fork"):
            next(streams["pieces"])
        with pytest.raises(jesper.InvalidArgumentError, match="after a fork"):
            streams["writer"].close()
        read_sizes()
        streams.clear()
        client.close()
        gc.collect()

    read_sizes()
    run_in_fork(use_inherited_objects)
    streams["writer"].close()
    assert b"".join(streams["pieces"]) == client.get(f"{root}/b").value == large_value


@pytest.mark.parametrize(
    "call",
    [
        "client.get(address)",
        "client.put_many([(address, b'')])",
        "next(client.list(address))",
        "client.put_stream(address, [bytes(1 << 20)] * 100)",
        "asyncio.run(jesper.AsyncClient(sys.argv[1], timeout=600).get(address))",
    ],
)
def test_a_blocked_call_releases_the_gil_and_answers_ctrl_c(paused_pool, call):
    script = f"""
import asyncio, signal, sys, threading, jesper
signal.signal(signal.SIGINT, signal.default_int_handler)
client, address = jesper.Client(sys.argv[1], timeout=600), "lab-00:raw/data/a"
threading.Timer(0.3, lambda: print("another thread ran", flush=True)).start()
{call}
"""
    command = [sys.executable, "-c", script, paused_pool.client_config]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "another thread ran\n"
            process.send_signal(signal.SIGINT)
            assert process.communicate(timeout=60)[1].endswith("KeyboardInterrupt\n")
        finally:
            process.kill()
