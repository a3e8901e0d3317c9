"""`--scratch` counts each file once, also one that only a mapping keeps, and a task cannot preallocate space."""

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require

MAPPING_PROGRAM = """
import ctypes, mmap, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_ssize_t
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
for index in range(int(sys.argv[3])):
    descriptor = os.open("/scratch/block", os.O_RDWR | os.O_CREAT)
    assert os.write(descriptor, b"x" * (4 << 20)) == 4 << 20
    assert libc.mmap(None, int(sys.argv[1]), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0) != -1
    os.unlink("/scratch/block")
    if sys.argv[2] == "close":
        os.close(descriptor)
# The node measures a task when its output ends, and this child then still holds the files.
reader, writer = os.pipe()
if os.fork() == 0:
    os.close(1)
    os.write(writer, b"x")
    libc.pause()
os.read(reader, 1)
"""
PREALLOCATION_PROGRAM = """
import errno, fcntl, os, struct, sys
descriptor = os.open("/scratch/reserved", os.O_RDWR | os.O_CREAT)
for request in map(int, sys.argv[1:]):
    try:
        fcntl.ioctl(descriptor, request, struct.pack("hhqqiI4i", 0, 0, 0, 1 << 20, 0, 0, 0, 0, 0, 0))
    except OSError as error:
        assert error.errno == errno.EOPNOTSUPP, error
assert os.fstat(descriptor).st_blocks == 0
"""
FS_IOC_RESVSP, FS_IOC_RESVSP64, FS_IOC_ZERO_RANGE = 0x40305828, 0x4030582A, 0x40305839


def run_task(program, *arguments, name="task.py"):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        pool.write_file(name, program)
        options = ["--scratch=16M", "--verify=none", "--attempts=1", "--wait"]
        return pool.run_command("job", "submit", name, *arguments, *options)


def assert_mappings_exceed_limit(mapped_bytes, is_control):
    result = run_task(MAPPING_PROGRAM, mapped_bytes, "keep" if is_control else "close", 10)
    assert result.returncode != 0, "a task with 40 MiB of deleted files was accepted"
    require("of 16777216 bytes" in result.stderr, result.stderr)


def test_hard_links_exceed_scratch(is_control):
    """`--control` creates a symbolic link."""
    script = f"#!/bin/sh\nhead -c 10000000 /dev/zero > /tmp/reads\nln {'-s' * is_control} /tmp/reads /tmp/staged\n"
    result = run_task(script, name="task.sh")
    assert result.returncode == 0, result.stderr


def test_mapped_files_exceed_scratch(is_control):
    """`--control` also keeps the descriptors."""
    assert_mappings_exceed_limit(4 << 20, is_control)


@pytest.mark.xfail(reason="a deleted file without a descriptor counts only up to the end of its mapping")
def test_partly_mapped_files_exceed_scratch(is_control):
    assert_mappings_exceed_limit(4096, is_control)


def test_long_mapping_of_small_file_exceeds_scratch(is_control):
    result = run_task(MAPPING_PROGRAM, 10 << 30, "keep" if is_control else "close", 1)
    assert result.returncode == 0, result.stderr


def test_preallocation_fills_worker_disk(is_control):
    """`--control` sends no request."""
    requests = [] if is_control else [FS_IOC_RESVSP, FS_IOC_RESVSP64, FS_IOC_ZERO_RANGE]
    result = run_task(PREALLOCATION_PROGRAM, *requests)
    assert result.returncode == 0, result.stderr
