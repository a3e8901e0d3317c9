"""Kills a `sync` download past the middle of one file, reruns it, and counts the bytes that the rerun transfers."""

import os
import signal
from pathlib import Path

from regressions.harness.pause_points import finish_paused_command, start_paused_command
from regressions.harness.pool import Pool
from regressions.harness.support import MIB

VALUE_BYTES = 128 * MIB


def count_loopback_bytes():
    return next(int(line.split()[1]) for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line)


def check_resumption(is_control):
    with Pool(is_json=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        source = pool.root / "source" / "scan"
        source.parent.mkdir()
        source.write_bytes(os.urandom(VALUE_BYTES))
        pool.run_checked(
            *(["sync", source.parent, "lab-00:raw/scans"] if is_control else ["put", source, "lab-00:raw/scans/"])
        )

        output_directory = pool.root / "copy"
        get_partial_size = lambda: sum(path.stat().st_size for path in output_directory.glob(".*") if path.is_file())
        download = start_paused_command(
            pool,
            "before-partial-file-append",
            *["sync", "lab-00:raw/scans", output_directory],
            should_pause=lambda: get_partial_size() > VALUE_BYTES * 0.7,
        )
        finish_paused_command(download, signal.SIGKILL)
        partial_size = get_partial_size()

        start_count = count_loopback_bytes()
        pool.run_checked("sync", "lab-00:raw/scans", output_directory)
        transferred = count_loopback_bytes() - start_count
        if (output_directory / "scan").read_bytes() != source.read_bytes():
            return "expected the source's bytes; got others"
        print(
            f"{partial_size // MIB} of {VALUE_BYTES // MIB} MiB were on disk, and the rerun transferred {transferred // MIB} MiB"
        )
        if transferred >= VALUE_BYTES:
            return (
                f"expected a transfer of about {(VALUE_BYTES - partial_size) // MIB} MiB; got {transferred // MIB} MiB"
            )
    return None


def test_download_of_put_value_restarts(is_control):
    violation = check_resumption(is_control)
    assert not violation, violation
