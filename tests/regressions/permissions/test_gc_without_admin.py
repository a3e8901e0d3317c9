"""A user without `admin`, `purge` or `delete` runs `jesper gc` during the admin's upload. --control omits that command."""

import os
import subprocess
import time

from regressions.harness.pool import Pool
from regressions.harness.support import HarnessError, describe_result, wait_until

PART = os.urandom(3 << 20)


def check_gc(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", lab=None, is_json=False) as pool:
        pool.start_all()
        admin = pool.get_config()
        pool.run_checked("namespace", "create", "raw", config=admin)
        pool.run_checked("user", "add", "bob", "--allow", "read,write", "--lab-dir", pool.get_lab_directory())

        upload = subprocess.Popen(
            pool.build_command("put", "-", "lab-00:raw/scan", config=admin),
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
        )
        pool.clients.append(upload)
        upload.stdin.write(PART)
        upload.stdin.flush()
        if not wait_until(lambda: "to/raw/" in pool.run_checked("ls", "lab-00:_uploads/", config=admin).stdout, 30):
            raise HarnessError("the upload saved no marker within 30 s")
        time.sleep(2)
        if not is_control:
            result = pool.run_command("gc", "--upload-idle-timeout", "0s", config=pool.get_config(user="bob"))
            print(f"gc as bob: {describe_result(result)}")
        _, error = upload.communicate(PART, timeout=60)
        if upload.returncode != 0:
            return (
                "expected gc without the admin permission to be refused and the admin's upload to succeed; "
                f"got exit code {upload.returncode} from the upload ({error.decode().strip()})"
            )
    return None


def test_gc_without_admin(is_control):
    violation = check_gc(is_control)
    assert not violation, violation
