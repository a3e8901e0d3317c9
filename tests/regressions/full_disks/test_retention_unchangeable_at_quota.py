"""A lab at its quota must be able to change retention periods and delete a namespace. The control stays below it."""

import os

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require_within


def test_retention_unchangeable_at_quota(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--tier=0,10MB,1000", timeout="60s") as pool:
        pool.start_all()
        for name in ["data", "empty"]:
            pool.run_checked("namespace", "create", name)
        arguments = ["put", pool.write_file("padding", os.urandom(900_000)), "lab-00:data/key"]
        if not is_control:
            require_within(lambda: pool.run_command(*arguments).returncode == 8, 120, "a refusal for the quota")
        for change in ["retention data 1d", "retention data 30d", "retention data forever", "delete empty"]:
            result = pool.run_command("namespace", *change.split())
            assert result.returncode == 0, f"{change}: {describe_result(result)}"
        assert pool.run_command(*arguments).returncode == (0 if is_control else 8)
