"""`sync` must not report a file as unchanged after a write through a memory mapping. `--control` uses no tmpfs."""

import mmap
import subprocess
import time

from regressions.harness.pool import Pool


def check_sync(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "raw")
        source = pool.root / "source"
        source.mkdir()
        if not is_control:
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", source], check=True)
            pool.mounts.append(source)
        (source / "array").write_bytes(b"1" * 8192)
        pool.query_checked("sync", source, "lab-00:raw/data")
        time.sleep(0.1)
        # The read maps the page as writable, so the write causes no page fault.
        with open(source / "array", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[0] += 1
            mapping.flush()
        summary = pool.query_checked("sync", source, "lab-00:raw/data")[-1]
        if pool.run_command("get", "lab-00:raw/data/array").stdout != (source / "array").read_bytes():
            return f"expected the new contents in the pool; got the old ones after exit code 0 and {summary}"


def test_sync_misses_mapped_write_on_tmpfs(is_control):
    violation = check_sync(is_control)
    assert not violation, violation
