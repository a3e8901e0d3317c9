"""A `user rotate admin` is unpublished while another copy of the lab directory publishes a change. After `lab publish`,
the documented recovery from root.toml and pool.toml must work. `--control` omits the other change.
"""

import shutil

from regressions.harness.membership import copy_lab_directory, require_lab_success, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def check_scenario(is_control):
    with Pool() as pool:
        pool.start_all()
        first, second, recovery = pool.get_lab_directory(), copy_lab_directory(pool, "copy"), pool.root / "recovery"
        require_lab_success(pool, first, "user", "rotate", "admin", "--offline")
        if not is_control:
            require_lab_success(pool, second, "user", "add", "alice")
        require_lab_success(pool, first, "lab", "publish")
        recovery.mkdir()
        for name in ("root.toml", "pool.toml"):
            shutil.copy(first / name, recovery)
        result = run_lab_command(pool, recovery, "user", "rotate", "admin")
        if result.returncode != 0:
            return f"expected a new client.toml; got {describe_result(result)}"


def test_merged_rotation_removes_admin(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
