"""An outdated lab directory rotates the root key offline, `pool publish` refuses that, and a node in it restarts.

--control omits the restart.
"""

import signal
import time

from regressions.harness.membership import add_users, check_value_and_revocation, copy_lab_directory
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def check_refused_rotation(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", lab=None, is_json=False) as pool:
        pool.start_all()
        add_users(pool)
        directory, copy, bob = (
            pool.get_lab_directory(),
            copy_lab_directory(pool, "copy"),
            pool.root / "bob" / "client.toml",
        )
        pool.run_checked("user", "revoke", "alice", "--lab-dir", copy)
        pool.run_checked("put", "-", "lab-00:raw/a", config=bob, input_text="saved value")

        pool.run_checked("lab", "rotate-key", "--offline", "--lab-dir", directory)
        print(
            f"pool publish: {describe_result(pool.run_command('pool', 'publish', directory / 'lab.toml', config=bob))}"
        )
        if not is_control:
            pool.stop_node("lab-00.n00", signal.SIGTERM)
            pool.start_node("lab-00.n00")
            pool.wait_until_healthy()
        time.sleep(5)
        return check_value_and_revocation(pool, [directory, copy])


def test_restart_publishes_refused_rotation(is_control):
    violation = check_refused_rotation(is_control)
    assert not violation, violation
