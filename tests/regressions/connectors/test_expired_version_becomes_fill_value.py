"""A key that always has a value must never be read as missing, which zarr turns into fill values.

A reader is paused during a read. The chunk is overwritten, and retention removes the replaced version.
`--control` sets no retention period.
"""

import signal
import subprocess
import sys
import time

import jesper
import zarr

from regressions.harness.pool import Pool
from regressions.harness.support import MIB

READER_SOURCE = """
import sys, zarr
array = zarr.open_array(sys.argv[2], mode="r", storage_options={"config": sys.argv[1], "timeout": 120})
array[:1]
print("ready", flush=True)
try:
    print(array[:].min())
except Exception as error:
    print(type(error).__name__)
"""


def check_reads(pool, is_control):
    pool.run_checked("namespace", "create", "scratch", *([] if is_control else ["--retention=1s"]))
    # The reader has its own state directory, so that its pause blocks no other client.
    pool.run_checked("user", "add", "reader", "--lab-dir", pool.directory / "lab-00")
    reader_config = pool.directory / "lab-00/users/reader/client.toml"
    client, url = jesper.Client(str(pool.get_config()), timeout=60), "jesper://lab-00:scratch/array"
    array = zarr.create_array(
        url,
        shape=(64 * MIB,),
        chunks=(64 * MIB,),
        dtype="u1",
        compressors=None,
        storage_options={"config": str(pool.get_config()), "timeout": 60},
    )
    array[:] = 1
    for value in range(2, 4 if is_control else 6):
        reader = subprocess.Popen(
            [sys.executable, "-c", READER_SOURCE, reader_config, url], stdout=subprocess.PIPE, text=True
        )
        assert reader.stdout.readline() == "ready\n"
        time.sleep(0.015)
        reader.send_signal(signal.SIGSTOP)
        array[:] = value
        deadline = time.monotonic() + (5 if is_control else 25)
        while time.monotonic() < deadline and client.history("lab-00:scratch/array/c/0")[-2].state != "purged":
            time.sleep(0.2)
        reader.send_signal(signal.SIGCONT)
        if reader.communicate(timeout=60)[0].strip() == "0":
            return [f"expected an array of {value - 1} or {value}, or an error; got the fill value 0"]
    return []


def test_expired_version_becomes_fill_value(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_reads(pool, is_control)
    assert not violation, violation
