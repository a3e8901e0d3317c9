"""`namespace delete` and a concurrent `put` must not both succeed, which leaves a live key without a namespace."""

import os
import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until


def check_deletion(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "raw")
        put = pool.start_command("put", "-", "lab-00:raw/scan", stdin=subprocess.PIPE)
        put.stdin.write(os.urandom(3 << 20))
        put.stdin.flush()
        if not wait_until(lambda: pool.query_checked("ls", "lab-00:_uploads/"), 30):
            raise RuntimeError("the upload did not start")
        # In the control, the upload ends before the deletion starts.
        if is_control:
            put.communicate()
        deletion = pool.run_command("namespace", "delete", "raw")
        if not is_control:
            put.communicate()
        keys = [row["key"] for row in pool.query_checked("ls", "lab-00:raw/")]
        if keys and not pool.query_checked("namespace", "list"):
            snapshot = pool.run_command("snapshot", "create", "s", "--namespace", "raw")
            return (
                f"expected `put` or `namespace delete` to fail; got exit codes {put.returncode} and {deletion.returncode}, the live keys {keys}, "
                f"an empty `namespace list`, and exit code {snapshot.returncode} from `snapshot create --namespace raw`"
            )


def test_put_into_deleted_namespace(is_control):
    violation = check_deletion(is_control)
    assert not violation, violation
