import ctypes
import mmap
import os
import subprocess
import time

from regressions.harness.pool import Pool
from regressions.harness.support import require

MS_SYNC, FILE_BYTES = 4, 8192


def test_sync_misses_mapping_without_descriptor(is_control):
    """A mapping on an overlay over a disk outlives its descriptor. `--control` keeps the descriptor open."""
    with Pool(is_text=False, timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        source, names = pool.root / "source", ["lowerdir", "upperdir", "workdir"]
        for name in [*names, "source"]:
            (pool.root / name).mkdir()
        options = ",".join(f"{name}={pool.root / name}" for name in names)
        subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", source], check=True)
        pool.mounts.append(source)
        path = source / "array"
        path.write_bytes(b"0" * FILE_BYTES)
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.c_void_p
        descriptor = os.open(path, os.O_RDWR)
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        address = ctypes.c_void_p(libc.mmap(None, FILE_BYTES, protection, mmap.MAP_SHARED, descriptor, ctypes.c_long()))
        if not is_control:
            os.close(descriptor)
        ctypes.memmove(address, b"1", 1)
        time.sleep(3)
        pool.run_checked("sync", source, "lab-00:raw/data")
        ctypes.memmove(address, b"2", 1)
        require(libc.msync(address, FILE_BYTES, MS_SYNC) == libc.munmap(address, FILE_BYTES) == 0, "msync failed")
        require(path.read_bytes()[:1] == b"2", "the file lacks the write")
        time.sleep(1)
        summary = pool.query_checked("sync", source, "lab-00:raw/data")[-1]
        first_byte = pool.run_checked("get", "lab-00:raw/data/array").stdout[:1]
        assert first_byte == b"2", f"expected the first byte b'2' in the pool; got {first_byte} after {summary}"
