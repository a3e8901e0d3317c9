"""A Python client must keep about 64 MiB in flight, however many values one fsspec call copies.

A child copies a value of 32 MiB to 100 keys. It is killed after 3 s, or once its resident memory has grown by 640 MiB.
`--control` passes `batch_size=2`.
"""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

import jesper

from regressions.harness.pool import Pool
from regressions.harness.support import MIB

MAX_GROWTH_MIB = 640
COPY_PROGRAM = """
import sys, fsspec
filesystem = fsspec.filesystem("jesper", config=sys.argv[1])
print(filesystem.size("lab-00:raw/scan"), flush=True)
filesystem.copy(["lab-00:raw/scan"] * 100, [f"lab-00:raw/copies/{index}" for index in range(100)], batch_size=int(sys.argv[2]) or None)
"""


def read_resident_mib(process):
    return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) >> 10


def check_memory(pool, is_control):
    client = jesper.Client(str(pool.get_config()))
    client.create_namespace("raw")
    client.put("lab-00:raw/scan", os.urandom(32 * MIB))
    process = subprocess.Popen(
        [sys.executable, "-c", COPY_PROGRAM, str(pool.get_config()), "2" if is_control else "0"], stdout=subprocess.PIPE
    )
    try:
        process.stdout.readline()
        initial_mib, growth_mib, deadline = read_resident_mib(process), 0, time.monotonic() + 3
        while time.monotonic() < deadline and growth_mib < MAX_GROWTH_MIB:
            growth_mib = max(growth_mib, read_resident_mib(process) - initial_mib)
            time.sleep(0.01)
    finally:
        process.kill()
        process.wait()
    print(f"resident memory grew by {growth_mib} MiB")
    return [f"expected about 64 MiB in flight; memory grew by {growth_mib} MiB"] if growth_mib >= MAX_GROWTH_MIB else []


def test_fsspec_copy_exceeds_memory_limit(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_memory(pool, is_control)
    assert not violation, violation
