"""A copy of a lab directory revokes a user offline, while the original changes the users. `--control` omits the trigger."""

import re
import shutil

from regressions.harness.membership import copy_lab_directory, require_lab_success
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result

REVOKED_EXIT_CODE = 8


def start_with_users(pool, *names):
    """Returns the lab directory and a copy of it, both with the users `names`."""
    pool.start_all()
    original = pool.get_lab_directory()
    for name in names:
        require_lab_success(pool, original, "user", "add", name)
    return original, copy_lab_directory(pool, "copy")


def require_exit_code(pool, user, expected):
    result = pool.run_command("pool", "labs", config=pool.get_config(user=user))
    assert result.returncode == expected, f"expected exit code {expected} for {user}; got {describe_result(result)}"


def convert_to_version_2(directory):
    """Rewrites `lab.toml` as release 0.3.0 writes it."""
    path = directory / "lab.toml"
    text = re.sub(r"(?m)^user_revocations = .*\n", "", path.read_text())
    path.write_text(text.replace("format_version = 3", "format_version = 2"))


def test_revocation_misses_user_added_offline(is_control):
    with Pool() as pool:
        original, copy = start_with_users(pool)
        require_lab_success(pool, copy, "user", "add", "eve", "--offline")
        pool.run_checked("pool", "publish", copy / "lab.toml")
        if is_control:
            require_lab_success(pool, copy, "user", "list")
        require_lab_success(pool, original, "user", "rotate", "eve")
        require_lab_success(pool, copy, "user", "revoke", "eve", "--offline")
        require_lab_success(pool, copy, "lab", "publish")
        require_exit_code(pool, "eve", REVOKED_EXIT_CODE)


def test_offline_revocation_removes_readded_user(is_control):
    with Pool() as pool:
        original, copy = start_with_users(pool, "alice", "bob")
        require_lab_success(pool, copy, "user", "revoke", "alice", "--offline")
        pool.run_checked("pool", "publish", copy / "lab.toml")
        shutil.rmtree(original / "users" / "alice")
        require_lab_success(pool, original, "user", "add", "alice")
        require_lab_success(pool, copy, "user", *(["add", "carol"] if is_control else ["revoke", "bob"]), "--offline")
        require_lab_success(pool, copy, "lab", "publish")
        require_exit_code(pool, "bob", 0 if is_control else REVOKED_EXIT_CODE)
        require_exit_code(pool, "alice", 0)


def test_kept_updates_block_offline_publication(is_control):
    with Pool() as pool:
        original, copy = start_with_users(pool, "eve")
        require_lab_success(pool, original, "user", "add", "carol")
        if not is_control:
            require_lab_success(pool, copy, "user", "revoke", "eve", "--offline")
        require_lab_success(pool, copy, "user", "list")
        for name in ["carol", "eve"]:
            require_lab_success(pool, copy, "user", "revoke", name, "--offline")
        pool.run_checked("pool", "publish", copy / "lab.toml")
        for name in ["carol", "eve"]:
            require_exit_code(pool, name, REVOKED_EXIT_CODE)


def check_rotated_key(is_version_2, copies_updates):
    with Pool() as pool:
        original, copy = start_with_users(pool, "eve")
        require_lab_success(pool, original, "user", "rotate", "eve")
        require_lab_success(pool, copy, "user", "revoke", "eve", "--offline")
        if is_version_2:
            convert_to_version_2(copy)
        if copies_updates:
            shutil.copy(original / "pool.updates", copy)
        require_lab_success(pool, copy, "user", "list")
        require_lab_success(pool, copy, "lab", "publish")
        require_exit_code(pool, "eve", REVOKED_EXIT_CODE)

        # The published revocation does not cover a later user of that name.
        shutil.rmtree(original / "users" / "eve")
        require_lab_success(pool, original, "user", "add", "eve")
        require_lab_success(pool, copy, "lab", "publish")
        require_exit_code(pool, "eve", 0)


def test_copied_updates_hide_rotated_key(is_control):
    check_rotated_key(is_version_2=False, copies_updates=not is_control)


def test_version_2_revocation_covers_rotated_key(is_control):
    check_rotated_key(is_version_2=not is_control, copies_updates=False)


def test_copied_updates_hide_rotated_key_from_version_2(is_control):
    check_rotated_key(is_version_2=True, copies_updates=not is_control)


def test_repeated_offline_revocation_records_nothing(is_control):
    with Pool() as pool:
        original, copy = start_with_users(pool, "alice")
        require_lab_success(pool, copy, "user", "revoke", "alice", "--offline")
        pool.run_checked("pool", "publish", copy / "lab.toml")
        require_lab_success(pool, original, "user", "add", "alice")
        if is_control:
            require_lab_success(pool, copy, "user", "list")
        require_lab_success(pool, copy, "user", "revoke", "alice", "--offline")
        require_lab_success(pool, copy, "lab", "publish")
        require_exit_code(pool, "alice", REVOKED_EXIT_CODE)
