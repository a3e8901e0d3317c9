"""`lab rotate-key` is paused before it publishes, while another copy of the lab directory revokes a user.

With --control the rotation starts after the revocation.
"""

import signal

from regressions.harness.membership import add_users, check_value_and_revocation, copy_lab_directory
from regressions.harness.pause_points import start_paused_command
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require


def start_paused_rotation(pool, directory):
    arguments = ["--timeout", "30s", "lab", "rotate-key", "--lab-dir", directory]
    return start_paused_command(pool, "after-root-key-save", *arguments)


def check_concurrent_rotation(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", lab=None, is_json=False) as pool:
        pool.start_all()
        add_users(pool)
        first_copy, second_copy = copy_lab_directory(pool, "first-copy"), copy_lab_directory(pool, "second-copy")
        rotation = None if is_control else start_paused_rotation(pool, first_copy)
        revocation = pool.run_command("user", "revoke", "alice", "--lab-dir", second_copy)
        require(revocation.returncode == 0, describe_result(revocation))
        pool.run_checked("put", "-", "lab-00:raw/a", config=pool.root / "bob" / "client.toml", input_text="saved value")
        if rotation:
            rotation.send_signal(signal.SIGCONT)
            print(f"lab rotate-key: exit code {rotation.wait(60)}")
        else:
            pool.run_checked("lab", "rotate-key", "--lab-dir", first_copy)
        return check_value_and_revocation(pool, [first_copy, second_copy])


def test_concurrent_root_rotation_drops_generation(is_control):
    violation = check_concurrent_rotation(is_control)
    assert not violation, violation
