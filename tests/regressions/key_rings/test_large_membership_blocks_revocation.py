"""Revokes a user, and recovers a lab, after other labs have published 13 MiB of node lists and key rings."""

import shutil

from regressions.harness.membership import enlarge_membership, require_lab_success, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def check_commands(is_control):
    with Pool("--labs=13", "--nodes-per-lab=1", is_json=False) as pool:
        pool.start_all()
        lab_directory, recovered = pool.directory / "lab-12", pool.root / "recovered"
        pool.run_checked("namespace", "create", "raw", lab="lab-12")
        for user in ["alice", "bob"]:
            require_lab_success(pool, lab_directory, "user", "add", user)
        bob = shutil.move(lab_directory / "users/bob", pool.root / "bob") / "client.toml"
        require_lab_success(pool, lab_directory, "user", "rotate", "alice")
        pool.run_checked("put", "-", "lab-12:raw/a", lab="lab-12", input_text="saved value")
        enlarge_membership(pool, [500 if is_control else 3700] * 12)

        violations = []
        if (result := pool.run_command("get", "lab-12:raw/a", config=bob)).returncode != 0:
            violations.append(f"bob's get gives {describe_result(result)}")
        recovered.mkdir()
        for name in ["root.toml", "pool.toml"]:
            shutil.copy(lab_directory / name, recovered)
        for directory, arguments in [
            (lab_directory, ["user", "revoke", "alice"]),
            (recovered, ["user", "rotate", "admin"]),
        ]:
            if all((result := run_lab_command(pool, directory, *arguments)).returncode != 0 for _ in range(8)):
                violations.append(f"8 runs of {' '.join(arguments)} in {directory.name} give {describe_result(result)}")
        if violations:
            return f"expected success on a {pool.get_status('lab-01').get('health')} pool; got: {'; '.join(violations)}"
    return None


def test_large_membership_blocks_revocation(is_control):
    violation = check_commands(is_control)
    assert not violation, violation
