"""A snapshot and a receipt are created while an offline root rotation is unpublished. The rotation is refused as
outdated and repeated online, as the refusal advises. With --control the offline change is not a rotation.
"""

import shutil

from regressions.harness.membership import add_users, copy_lab_directory
from regressions.harness.pool import Pool
from regressions.harness.support import HarnessError, describe_result


def check_abandoned_rotation(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", lab=None, is_json=False) as pool:
        pool.start_all()
        add_users(pool)
        backup, bob = copy_lab_directory(pool, "backup"), pool.root / "bob" / "client.toml"
        pool.run_checked("user", "add", "carol", "--lab-dir", pool.get_lab_directory())
        admin, receipt = backup / "client.toml", pool.root / "a.receipt"

        pool.run_checked("lab", "publish" if is_control else "rotate-key", "--offline", "--lab-dir", backup)
        pool.run_checked("put", "-", "lab-00:raw/a", "--receipt", receipt, config=admin, input_text="12.5")
        pool.run_checked("snapshot", "create", "paper", config=admin)
        if pool.run_command("pool", "publish", backup / "lab.toml", config=bob).returncode == 0:
            raise HarnessError("pool publish accepted an outdated lab.toml")
        pool.run_checked("lab", "rotate-key", "--lab-dir", backup)
        shutil.rmtree(backup / "state")

        violations = []
        pool.run_checked("pool", "labs", config=bob)
        for arguments in [
            ("get", "lab-00:raw/a", "--snapshot", "paper"),
            ("snapshot", "export", "paper", "-o", pool.root / "paper.snapshot"),
            ("verify", receipt),
        ]:
            result = pool.run_command(*arguments, config=bob)
            if result.returncode != 0:
                violations.append(f"{arguments[0]}: {describe_result(result)}")
        print(*violations, sep="\n")
        if violations:
            return f"expected the saved snapshot and receipt to stay valid; got {len(violations)} failures, first {violations[0]}"
    return None


def test_abandoned_rotation_breaks_snapshot(is_control):
    violation = check_abandoned_rotation(is_control)
    assert not violation, violation
