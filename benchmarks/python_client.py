"""Measures the installed Python package against the Rust client, and times each other call. It checks every answer.

`examples/measure_objects` must lie beside the binary:
  cargo build --release --bin jesper --example measure_objects && pip install ./python fsspec pandas pyarrow zarr
"""

import argparse
import asyncio
import contextlib
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import fsspec
import jesper
import numpy
import pandas
import zarr

from pool import Pool, start_pool

VALUE_BYTES = 1024
CONCURRENCY = 4096
INLINE_LIMIT = (1 << 20) - 1


@contextlib.contextmanager
def measure_block(name: str, item_count: int = 0, unit: str = "") -> Iterator[None]:
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    yield
    seconds, cpu_seconds = time.monotonic() - start_time, time.process_time() - start_cpu_time
    rate = f"{item_count / seconds:,.0f}{unit}/s" if item_count else ""
    print(f"{seconds:8.4f} s {cpu_seconds:8.4f} s CPU {rate:>14}  {name}")


def measure_call(name: str, call: Callable[[], object], item_count: int = 0, unit: str = "") -> None:
    with measure_block(name, item_count, unit):
        assert call(), f"{name} returned a wrong result"


def generate_items(prefix: str, item_count: int) -> list[tuple[str, bytes]]:
    return [(f"{prefix}{index:08}", os.urandom(VALUE_BYTES)) for index in range(item_count)]


async def put_concurrently(items: list[tuple[str, bytes]]) -> None:
    async def put_items() -> None:
        for address, value in remaining_items:
            assert (await client.put(address, value)).version == 1

    client, remaining_items = jesper.AsyncClient(), iter(items)
    await asyncio.gather(*(put_items() for _ in range(CONCURRENCY)))


def measure_throughput(pool: Pool, client: jesper.Client, arguments: argparse.Namespace) -> None:
    item_count = arguments.items
    for index in range(arguments.repeats):
        print(f"load average {os.getloadavg()[0]:.0f}")
        namespace = client.create_namespace(f"rust-{index}").name
        options = map(str, [item_count, item_count, VALUE_BYTES, INLINE_LIMIT, CONCURRENCY])
        example = pool.binary.parent / "examples/measure_objects"
        output = subprocess.check_output([example, os.environ["JESPER_CONFIG"], namespace, *options], text=True)
        for operation, rate in re.findall(r"(\w+): (\d+)/s", output):
            print(f"{int(rate):38,}/s  Rust {operation}")

        prefix = f"lab-00:{client.create_namespace(f'batch-{index}').name}/"
        items = generate_items(prefix, item_count)
        with measure_block("put_many", item_count):
            client.put_many(items)
        with measure_block("get_many", item_count):
            results = client.get_many(address for address, _ in items)
            assert all(result.value == value for result, (_, value) in zip(results, items, strict=True))
        items = generate_items(f"lab-00:{client.create_namespace(f'asyncio-{index}').name}/", item_count)
        with measure_block("asyncio put", item_count):
            asyncio.run(put_concurrently(items))


def measure_many_keys(pool: Pool, client: jesper.Client, arguments: argparse.Namespace) -> None:
    directory_key_count = arguments.keys // 20
    key_count = 20 * directory_key_count
    for index in range(20):
        client.put_many(generate_items(f"lab-00:data/{index}/", directory_key_count))
    for _ in range(arguments.repeats):
        print(f"load average {os.getloadavg()[0]:.0f}")
        with measure_block("jesper ls > /dev/null", key_count):
            subprocess.check_call(pool.build_command("ls", "lab-00:data"), stdout=subprocess.DEVNULL)
        measure_call("list", lambda: sum(1 for info in client.list("lab-00:data") if info.key) == key_count, key_count)
    filesystem = fsspec.filesystem("jesper")
    measure_call("list_directory", lambda: len(client.list_directory("lab-00:data").prefixes) == 20)
    measure_call("fsspec find", lambda: len(filesystem.find("lab-00:data")) == key_count, key_count)
    measure_call("fsspec glob", lambda: len(filesystem.glob("lab-00:data/7/0000001*")) == 10)
    measure_call("create_snapshot", lambda: client.create_snapshot("all").record_count == key_count, key_count)
    with measure_block("list in a snapshot", key_count):
        assert sum(1 for _ in client.list("lab-00:data", snapshot="all")) == key_count
    # The order of a set is unrelated to the key order.
    addresses = {info.address for info in client.list("lab-00:data/7/")}
    with measure_block("get_many in a snapshot", len(addresses)):
        assert all(len(result.value) == VALUE_BYTES for result in client.get_many(addresses, snapshot="all"))
    measure_call("fsspec cat", lambda: len(filesystem.cat(list(addresses))) == len(addresses), len(addresses))
    measure_call("watch", lambda: sum(1 for _ in client.watch("lab-00:data", once=True)) == key_count, key_count)
    changes, changed_addresses = client.watch("lab-00:data", from_now=True), list(addresses)[:100]
    with measure_block("put_many of 100 values, until a watch has seen them"):
        client.put_many((address, os.urandom(VALUE_BYTES)) for address in changed_addresses)
        assert {next(changes).address for _ in changed_addresses} == set(changed_addresses)
    measure_call("delete_many", lambda: client.delete_many(addresses), len(addresses))
    measure_call("restore_prefix", lambda: client.restore_prefix("lab-00:data/7/"), len(addresses))
    with measure_block("fsspec rm", directory_key_count):
        filesystem.rm("lab-00:data/8", recursive=True)
    assert len(client.list_directory("lab-00:data").prefixes) == 19


def measure_value(pool: Pool, client: jesper.Client, byte_count: int) -> None:
    namespace = client.create_namespace(f"size-{byte_count}").name
    address, value, path = f"lab-00:{namespace}/value", os.urandom(byte_count), pool.directory / "value"
    array = numpy.frombuffer(value, dtype="i8")
    frame = pandas.DataFrame({"value": array})

    def read_file() -> bool:
        with client.open_reader(address) as reader:
            return all(
                reader.read(1 << 16) == value[offset : offset + (1 << 16)] for offset in range(0, byte_count, 1 << 16)
            )

    pieces = (value[offset : offset + (1 << 16)] for offset in range(0, byte_count, 1 << 16))
    calls: dict[str, Callable[[], object]] = {
        "put": lambda: client.put(address, value),
        "get": lambda: client.get(address).value == value,
        "get_file": lambda: client.get_file(address, path),
        "put_file": lambda: client.put_file(address, path),
        "open_reader, 64 KiB reads": read_file,
        "put_stream, 64 KiB pieces": lambda: client.put_stream(address, pieces),
        "get_stream": lambda: sum(map(len, client.get_stream(address))) == byte_count,
        "create_snapshot": lambda: client.create_snapshot(namespace, namespace=namespace),
        "export_snapshot": lambda: client.export_snapshot(namespace, path),
        "verify_export": lambda: jesper.verify_export(path, pool.directory / "pool.toml"),
        "to_parquet": lambda: frame.to_parquet(f"jesper://{address}.parquet") is None,
        "read_parquet": lambda: pandas.read_parquet(f"jesper://{address}.parquet").equals(frame),
        "zarr write": lambda: zarr.create_array(f"jesper://{address}.zarr", data=array, chunks=(1 << 15,)).size,
        "zarr read": lambda: numpy.array_equal(zarr.open_array(f"jesper://{address}.zarr")[:], array),
    }
    for name, call in calls.items():
        measure_call(f"{name} ({byte_count:,} bytes)", call, byte_count >> 20, " MiB")
    measure_call("get of 8 bytes", lambda: client.get(address, start=-8).value == value[-8:])
    measure_call("stat", lambda: client.stat(address).size == byte_count)
    measure_call("history", lambda: len(client.history(address, proof=path)) == 3)
    measure_call("verify_proof", lambda: jesper.verify_proof(path, pool.directory / "pool.toml"))
    measure_call("new client and stat", lambda: jesper.Client().stat(address))


def measure_values(pool: Pool, client: jesper.Client, arguments: argparse.Namespace) -> None:
    for byte_count in [VALUE_BYTES, arguments.mib << 20]:
        print(f"load average {os.getloadavg()[0]:.0f}")
        measure_value(pool, client, byte_count)


def main() -> None:
    suites = {"throughput": measure_throughput, "keys": measure_many_keys, "values": measure_values}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--suites", nargs="+", choices=suites, default=suites)
    parser.add_argument("--items", type=int, default=100_000, help="operations in each throughput run")
    parser.add_argument("--keys", type=int, default=1_000_000, help="keys to list; each takes about 8 KB of $TMPDIR")
    parser.add_argument("--mib", type=int, default=128, help="size of the large value")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for suite in arguments.suites:
        with tempfile.TemporaryDirectory() as directory, start_pool(arguments.binary, Path(directory)) as pool:
            os.environ["JESPER_CONFIG"] = str(pool.directory / "lab-00/client.toml")
            suites[suite](pool, jesper.Client(), arguments)


if __name__ == "__main__":
    main()
