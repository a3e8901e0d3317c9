"""Reads and writes private values between `lab rotate-key --offline` and its publication.

--control makes another offline change instead.
"""

import json

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def check_unpublished_rotation(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", lab=None, is_json=False) as pool:
        pool.start_all()
        directory, admin = pool.get_lab_directory(), pool.get_config()
        pool.run_checked("namespace", "create", "raw", config=admin)
        for user in ["alice", "bob"]:
            pool.run_checked("user", "add", user, "--lab-dir", directory)
        pool.run_checked("user", "revoke", "alice", "--lab-dir", directory)
        pool.run_checked("put", "-", "lab-00:raw/a", "--metadata", "unit=K", config=admin, input_text="12.5")
        pool.run_checked("lab", "publish" if is_control else "rotate-key", "--offline", "--lab-dir", directory)

        violations = []
        for user, config in [("admin", admin), ("bob", pool.get_config(user="bob"))]:
            result = pool.run_command("--json", "stat", "lab-00:raw/a", config=config)
            if result.returncode != 0 or json.loads(result.stdout).get("metadata") != {"unit": "K"}:
                metadata = json.loads(result.stdout or "{}").get("metadata")
                violations.append(f"stat as {user}: exit code {result.returncode} with metadata {metadata}")
            result = pool.run_command("get", "lab-00:raw/a", config=config)
            if result.stdout != "12.5":
                violations.append(f"get as {user}: {describe_result(result)}")
            result = pool.run_command("put", "-", "lab-00:raw/b", config=config, input_text="12.7")
            if result.returncode != 0:
                violations.append(f"put as {user}: {describe_result(result)}")
        print(*violations, sep="\n")
        if violations:
            return f"expected an unpublished change to affect no user; got {len(violations)} failures, first {violations[0]}; {violations[1:2]}"
    return None


def test_unpublished_rotation_hides_keys(is_control):
    violation = check_unpublished_rotation(is_control)
    assert not violation, violation
