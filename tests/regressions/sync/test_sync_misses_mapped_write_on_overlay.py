"""`sync` must not report a file on an overlay as unchanged after a write through a memory mapping.

The upper layer is a tmpfs. `--control` writes without a mapping.
"""

import mmap
import subprocess
import time

from regressions.harness.pool import Pool


def mount_overlay(pool):
    layers, source = pool.root / "layers", pool.root / "source"
    layers.mkdir()
    source.mkdir()
    pool.mounts += [source, layers]
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", layers], check=True)
    names = ["lowerdir", "upperdir", "workdir"]
    for name in names:
        (layers / name).mkdir()
    options = ",".join(f"{name}={layers / name}" for name in names)
    subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", source], check=True)
    return source


def test_sync_misses_mapped_write_on_overlay(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        path = mount_overlay(pool) / "array"
        path.write_bytes(b"1" * 8192)
        pool.run_checked("sync", path.parent, "lab-00:raw/data")
        time.sleep(0.1)
        with open(path, "r+b") as file:
            if is_control:
                file.write(b"2")
            else:
                # The read maps the page as writable, so the write causes no page fault.
                with mmap.mmap(file.fileno(), 0) as mapping:
                    mapping[0] += 1
                    mapping.flush()
        summary = pool.query_checked("sync", path.parent, "lab-00:raw/data")[-1]
        first_byte = pool.run_checked("get", "lab-00:raw/data/array").stdout[:1]
        assert first_byte == b"2", f"expected the first byte b'2' in the pool; got {first_byte} after {summary}"
