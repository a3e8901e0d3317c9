"""The old admin key publishes the file of `user rotate admin --offline`. The lab's next command must find no lock.

--control publishes with another lab's key.
"""

from regressions.harness.membership import copy_lab_directory, require_lab_success, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def test_self_revoking_publication_keeps_lock(is_control):
    with Pool() as pool:
        pool.start_all()
        directory = copy_lab_directory(pool, "rotated")
        require_lab_success(pool, directory, "user", "rotate", "admin", "--offline")
        config = pool.get_lab_directory("lab-01" if is_control else "lab-00") / "client.toml"
        pool.run_checked("pool", "publish", directory / "lab.toml", config=config)
        result = run_lab_command(pool, directory, "user", "add", "alice")
        assert result.returncode == 0 and "membership lock" not in result.stderr, describe_result(result)
