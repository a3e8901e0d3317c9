"""Unpacking a job's environment must take a bounded amount of the worker node's own memory."""

import gzip
import re
import tarfile
from pathlib import Path

from regressions.harness.jobs import set_job_setting, wait_for_job
from regressions.harness.pool import Pool

# (module (func (export "_start")))
EMPTY_MODULE = b"\0asm\x01\0\0\0\x01\x04\x01\x60\0\0\x03\x02\x01\0\x07\x0a\x01\x06_start\0\0\x0a\x04\x01\x02\0\x0b"
MIB = 1 << 20
HEADER_MIB, MAX_GROWTH_MIB = 300, 200


def write_entry(archive, name, entry_type, size_mib, prefix=b""):
    entry = tarfile.TarInfo(name)
    entry.type, entry.size = entry_type, size_mib * MIB
    archive.write(entry.tobuf(tarfile.USTAR_FORMAT))
    for index in range(size_mib):
        archive.write((prefix if index == 0 else b"").ljust(MIB - 1, b"a") + (b"\n" if index == size_mib - 1 else b"a"))


def get_peak_memory_mib(process):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) >> 10


def check_system(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, is_json=False, is_text=False) as pool:
        for node in pool.nodes[2:]:
            set_job_setting(pool, node, "slots", 0)
        pool.start_all()
        worker = pool.processes[pool.nodes[1]]
        pool.write_file("empty.wasm", EMPTY_MODULE)
        with gzip.open(pool.root / "environment.tar.gz", "wb", 1) as archive:
            if not is_control:
                write_entry(archive, "header", tarfile.XHDTYPE, HEADER_MIB, f"{HEADER_MIB * MIB} comment=".encode())
            write_entry(archive, "data", tarfile.REGTYPE, HEADER_MIB + 1)
            archive.write(bytes(1024))
        initial_mib = get_peak_memory_mib(worker)
        submission = pool.run_command(
            "job",
            "submit",
            "empty.wasm",
            "--environment",
            "environment.tar.gz",
            "--mem",
            "1M",
            "--verify",
            "none",
            "--attempts",
            1,
        )
        if submission.returncode == 2 and not is_control:
            return None
        if wait_for_job(pool, "empty.wasm", 90)["state"] not in ("completed", "failed"):
            raise RuntimeError("the job did not end")
        peak_mib = get_peak_memory_mib(worker)
        if peak_mib - initial_mib > MAX_GROWTH_MIB:
            archive_mib = (pool.root / "environment.tar.gz").stat().st_size / MIB
            return (
                f"expected the node's memory to grow by under {MAX_GROWTH_MIB} MiB, got {initial_mib} to {peak_mib} MiB "
                f"from an archive of {archive_mib:.1f} MiB with --mem 1M"
            )


def test_environment_header_exhausts_node_memory(is_control):
    violation = check_system(is_control)
    assert not violation, violation
