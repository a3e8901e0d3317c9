"""An upload without `--delete` must work where /proc is not mounted, as in a chroot. `--control` keeps /proc."""

import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import write_files


def check_sync(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "raw")
        write_files(pool.root / "source", {"a": b"1"})
        wrapper = (
            [] if is_control else ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /proc && exec "$@"', "sh"]
        )
        subprocess.run([*wrapper, "true"], check=True)
        command = pool.build_command("sync", pool.root / "source", "lab-00:raw/data")
        result = subprocess.run([*wrapper, *command], capture_output=True, text=True, timeout=60)
        if result.returncode != 0:
            return f"expected 1 uploaded file; got exit code {result.returncode}: {result.stderr.strip()}"


def test_sync_needs_proc(is_control):
    violation = check_sync(is_control)
    assert not violation, violation
