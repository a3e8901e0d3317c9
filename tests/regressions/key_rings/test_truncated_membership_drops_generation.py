"""Rotates the root key online from a backup, while the 4 MiB limit separates the lab's node list from its key ring."""

import shutil
import time

from regressions.harness.membership import add_scoped_user, enlarge_membership, require_lab_success, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def check_rotation(is_control):
    with Pool("--labs=13", "--nodes-per-lab=1", is_json=False) as pool:
        pool.start_all()
        lab_directory = pool.directory / "lab-12"
        pool.run_checked("namespace", "create", "raw", lab="lab-12")
        require_lab_success(pool, lab_directory, "user", "add", "alice")
        backup = shutil.copytree(lab_directory, pool.root / "backup", ignore=shutil.ignore_patterns("nodes", "state"))
        require_lab_success(pool, lab_directory, "user", "revoke", "alice")
        add_scoped_user(pool, lab_directory, 3700)
        pool.run_checked("put", "-", "lab-12:raw/a", lab="lab-12", input_text="saved value")
        # The third response reaches 4 MiB inside lab-12's node list. In the control, it does so inside the key ring.
        enlarge_membership(pool, [3700] * 11 + [500 if is_control else 2150])

        rotation = run_lab_command(pool, backup, "lab", "rotate-key")
        print(f"lab rotate-key: {describe_result(rotation)}")
        if rotation.returncode != 0 and not is_control:
            return None
        time.sleep(3)
        require_lab_success(pool, backup, "lab", "publish")
        require_lab_success(pool, backup, "user", "rotate", "admin")
        for _ in range(6):
            result = pool.run_command("get", "lab-12:raw/a", config=backup / "client.toml")
        if result.stdout != "saved value":
            return f"expected the saved value to stay readable; got {describe_result(result)}"
    return None


def test_truncated_membership_drops_generation(is_control):
    violation = check_rotation(is_control)
    assert not violation, violation
