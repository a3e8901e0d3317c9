"""`sync --delete` must accept its source when that same directory is bind-mounted on itself, as by `ReadOnlyPaths=`.

`--control` mounts nothing.
"""

import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import write_files


def check_sync(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "raw")
        source = pool.root / "source"
        write_files(source, {name: name.encode() for name in "abc"})
        command = ("sync", "--delete", source, "lab-00:raw/data")
        pool.query_checked(*command)
        (source / "a").unlink()
        if not is_control:
            subprocess.run(["mount", "--bind", "-o", "ro", source, source], check=True)
            pool.mounts.append(source)
        result = pool.run_command(*command)
        if result.returncode != 0:
            return (
                f"expected the deletion of 1 key; got exit code {result.returncode}: {result.stderr.splitlines()[-1]}"
            )


def test_sync_delete_refuses_same_directory(is_control):
    violation = check_sync(is_control)
    assert not violation, violation
