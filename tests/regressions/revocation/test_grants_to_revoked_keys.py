"""No key ring that is published after a grantee's revocation gives a namespace to the revoked key."""

import re
import shutil

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require


def rotate_grantee_admin(pool):
    """Returns the revoked key."""
    directory = pool.get_lab_directory("lab-01")
    key = pool.query_checked("user", "list", "--lab-dir", directory, lab="lab-01")[0]["key"]
    pool.run_checked("user", "rotate", "admin", "--lab-dir", directory, lab="lab-01")
    return key


def read_key_ring(pool):
    return re.search(r'key_ring = "(\w+)"', (pool.get_lab_directory() / "lab.toml").read_text())[1]


def publish_offline_change(pool, *arguments):
    pool.run_checked(*arguments, "--lab-dir", pool.get_lab_directory(), "--offline")
    return pool.run_command("pool", "publish", pool.get_lab_directory() / "lab.toml", lab="lab-02")


def check_grant(pool, revoked_key):
    assert revoked_key not in read_key_ring(pool)
    pool.save_value("lab-00:cohort/later", "later")
    assert pool.get_value("lab-00:cohort/later", pool.get_config("lab-01"), timeout="60s") == (0, "later")


def test_offline_grant_includes_revoked_user(is_control):
    """With --control the offline directory gets a current pool.updates before its changes."""
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "cohort")
        for arguments in (["user", "add", "student"], ["namespace", "grant", "cohort", "lab-01"]):
            result = publish_offline_change(pool, *arguments)
            require(result.returncode == 0, f"{arguments} gave {describe_result(result)}")
        revoked_key = rotate_grantee_admin(pool)
        if not is_control:
            for arguments in (["namespace", "grant", "cohort", "lab-01"], ["user", "revoke", "student"]):
                result = publish_offline_change(pool, *arguments)
                assert result.returncode != 0 and "has revoked" in result.stderr, describe_result(result)
        pool.run_checked("pool", "labs", lab="lab-01")
        shutil.copy(pool.get_lab_directory("lab-01") / "pool.updates", pool.get_lab_directory() / "pool.updates")
        result = publish_offline_change(pool, "lab", "publish")
        assert result.returncode == 0, describe_result(result)
        check_grant(pool, revoked_key)


def test_repeated_join_grants_to_revoked_key(is_control):
    """With --control the join is not repeated."""
    with Pool(timeout="60s") as pool:
        directory = pool.get_lab_directory()
        founding_file = shutil.copy(directory / "pool.toml", pool.root / "pool.toml")
        pool.start_all()
        revoked_key = rotate_grantee_admin(pool)
        pool.run_checked("namespace", "create", "cohort")
        pool.run_checked("namespace", "grant", "cohort", "lab-01", "--lab-dir", directory)
        if not is_control:
            pool.run_checked("lab", "join", "--pool", founding_file, "--lab-dir", directory)
        result = pool.run_command("pool", "publish", directory / "lab.toml")
        assert result.returncode == 0, describe_result(result)
        check_grant(pool, revoked_key)
