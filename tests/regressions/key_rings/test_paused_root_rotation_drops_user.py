"""`lab rotate-key` is paused for longer than its lock's lease, while another copy of the lab directory adds a user.

With --control the rotation starts after the addition.
"""

import signal

from regressions.harness.membership import copy_lab_directory, require_lab_success, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require, wait_until
from regressions.key_rings.test_concurrent_root_rotation_drops_generation import start_paused_rotation


def test_paused_root_rotation_drops_user(is_control):
    with Pool(lab=None) as pool:
        pool.start_all()
        first_copy, second_copy = copy_lab_directory(pool, "first"), copy_lab_directory(pool, "second")
        rotation = None if is_control else start_paused_rotation(pool, first_copy)
        addition = run_lab_command(pool, second_copy, "user", "add", "alice")
        require(addition.returncode == 0, describe_result(addition))
        if rotation:
            rotation.send_signal(signal.SIGCONT)
        if not rotation or rotation.wait(120) != 0:
            require_lab_success(pool, first_copy, "lab", "rotate-key")
        list_labs = lambda: pool.run_command("pool", "labs", config=second_copy / "users/alice/client.toml")
        assert wait_until(lambda: list_labs().returncode == 0, 10), (
            f"expected a valid key of alice; got {describe_result(list_labs())}"
        )
