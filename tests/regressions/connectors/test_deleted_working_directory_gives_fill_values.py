"""A local error must not be read as a missing file, which zarr turns into fill values.

A worker process whose working directory has been deleted receives an array and reads it. The config's path is
absolute. `--control` keeps the directory.
"""

import pickle
import subprocess
import sys

import jesper
import numpy
import zarr

from regressions.harness.pool import Pool

WORKER_SOURCE = """
import os, pickle, sys, fsspec, jesper.filesystem, zarr
config, is_control = sys.argv[1:]
array = pickle.load(sys.stdin.buffer)
if is_control == "False":
    os.rmdir(os.getcwd())
filesystem = fsspec.filesystem("jesper", config=config)
try:
    print(array[:].tolist(), filesystem.exists("lab-00:raw/array/zarr.json"))
except (jesper.JesperError, OSError):
    print("refused")
"""


def check_worker(pool, is_control):
    jesper.Client(str(pool.get_config())).create_namespace("raw")
    array = zarr.create_array(
        "jesper://lab-00:raw/array",
        data=numpy.array([1, 2, 3, 4]),
        chunks=(2,),
        storage_options={"config": str(pool.get_config())},
    )
    working_directory = pool.root / "scratch"
    working_directory.mkdir()
    output = (
        subprocess.check_output(
            [sys.executable, "-c", WORKER_SOURCE, str(pool.get_config()), str(is_control)],
            input=pickle.dumps(array),
            cwd=working_directory,
            timeout=120,
        )
        .decode()
        .strip()
    )
    expected_output = "[1, 2, 3, 4] True"
    if output in (expected_output, "refused"):
        return []
    return [f"values and exists: expected {expected_output} or an error; got {output}"]


def test_deleted_working_directory_gives_fill_values(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_worker(pool, is_control)
    assert not violation, violation
