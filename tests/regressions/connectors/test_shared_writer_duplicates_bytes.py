"""A file that several threads write must save each accepted `write` once, as Python's binary files do, or raise.

`--control` serializes the writes with a lock.
"""

import collections
import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import jesper

from regressions.harness.pool import Pool

THREAD_COUNT, ROW_COUNT = 4, 10_000


def check_writer(pool, is_control):
    client, lock = (
        jesper.Client(str(pool.get_config()), timeout=60),
        threading.Lock() if is_control else contextlib.nullcontext(),
    )
    client.create_namespace("raw")

    def write_rows(thread_index):
        for index in range(ROW_COUNT):
            with lock:
                file.write(f"{thread_index},{index},".ljust(999, "0").encode() + b"\n")

    try:
        with client.open_writer("lab-00:raw/rows.csv") as file, ThreadPoolExecutor(THREAD_COUNT) as executor:
            list(executor.map(write_rows, range(THREAD_COUNT)))
    except (jesper.JesperError, RuntimeError):
        assert not is_control
        return []
    counts = collections.Counter(client.get("lab-00:raw/rows.csv").value.splitlines())
    missing_count, duplicate_count = THREAD_COUNT * ROW_COUNT - len(counts), counts.total() - len(counts)
    if missing_count or duplicate_count:
        return [
            f"expected {THREAD_COUNT * ROW_COUNT} distinct rows; got {missing_count} missing and {duplicate_count} duplicate rows"
        ]
    return []


def test_shared_writer_duplicates_bytes(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_writer(pool, is_control)
    assert not violation, violation
