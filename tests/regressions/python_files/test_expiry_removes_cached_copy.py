import os

import fsspec

from regressions.harness.pool import Pool
from regressions.harness.support import require_within

ADDRESS = "lab-00:raw/table"


def test_expiry_removes_cached_copy(is_control):
    """The expiry of an older version must keep the path from `open_local`. `--control` sets no retention period."""
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        for text in ["v1", "v2"]:
            pool.save_value(ADDRESS, text)

        def open_copy():
            options = {"config": str(pool.get_config()), "timeout": 60}
            cache_options = {"cache_storage": str(pool.root / "cache")}
            return fsspec.open_local(f"simplecache::jesper://{ADDRESS}", simplecache=cache_options, jesper=options)

        def is_expired():
            pool.run_command("gc")
            return pool.run_command("get", "--version", "1", ADDRESS).returncode == 3

        path = open_copy()
        if not is_control:
            pool.run_checked("namespace", "retention", "raw", "1s")
            require_within(is_expired, 120, "the expiry of version 1")
        assert open_copy() == path
        assert os.path.exists(path)
