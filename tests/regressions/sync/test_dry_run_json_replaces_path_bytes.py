"""`sync --dry-run --json` must print different rows for two names that differ in a byte that is not UTF-8.

`--control` uses ASCII names.
"""

import os

from regressions.harness.pool import Pool
from regressions.harness.support import write_files


def test_dry_run_json_replaces_path_bytes(is_control):
    with Pool() as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        names = [b"cafa", b"cafe"] if is_control else [b"caf\xe8", b"caf\xe9"]
        write_files(pool.root / "source", {os.fsdecode(name): "value" for name in names})
        rows = pool.query_checked("sync", "--dry-run", pool.root / "source", "lab-00:raw/")
        first, second = (row for row in rows if "path" in row)
        assert first != second, f"expected different rows for {names}; got {first} twice"
