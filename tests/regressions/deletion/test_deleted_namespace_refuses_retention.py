"""Retention continues in a deleted namespace, so its owner must be able to set the period, which also ends a
suspension. `--control` keeps the namespace.
"""

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def test_deleted_namespace_refuses_retention(is_control):
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--retention", "1d")
        if not is_control:
            pool.run_checked("namespace", "delete", "raw")
        result = pool.run_command("namespace", "retention", "raw", "2d")
        assert result.returncode == 0, describe_result(result)
