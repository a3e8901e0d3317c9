"""Two copies of a lab directory each add a user at once. A user whose command has succeeded must stay published.

`--control` runs the commands in sequence.
"""

from concurrent.futures import ThreadPoolExecutor

from regressions.harness.membership import copy_lab_directory, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

ROUND_COUNT = 15


def test_concurrent_publication_drops_user(is_control):
    with Pool() as pool, ThreadPoolExecutor(1 if is_control else 2) as executor:
        pool.start_all()
        directories, added = [copy_lab_directory(pool, name) for name in ("first", "second")], set()
        add_user = lambda directory, name: run_lab_command(pool, directory, "user", "add", name).returncode
        for index in range(ROUND_COUNT):
            names = [f"{directory.name}-{index}" for directory in directories]
            exit_codes = executor.map(add_user, directories, names)
            added |= {name for name, exit_code in zip(names, exit_codes) if exit_code == 0}
        require(added, "no `user add` succeeded")

        def list_missing_users():
            rows = pool.query_checked("user", "list", "--lab-dir", pool.get_lab_directory(), lab=None)
            return sorted(added - {row["name"] for row in rows})

        assert wait_until(lambda: not list_missing_users(), 10), (
            f"expected the {len(added)} users whose command exited with 0; got none of {list_missing_users()}"
        )
