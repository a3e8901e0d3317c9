"""Two removals from a pool of seven labs get their last signature at once. Six labs must remain.

`--control` signs them in sequence.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import wait_until


def test_concurrent_removals_leave_five_labs(is_control):
    with FoundedPool() as pool, ThreadPoolExecutor(1 if is_control else 2) as executor:
        pool.found_pool(7, 1, "--sponsor-count", "2")
        paths = ["lab5.toml", "lab6.toml"]
        for path in paths:
            pool.run_admin("lab0", "pool", "remove", path.removesuffix(".toml"), "-o", path)
        sign_removal = lambda lab, path: pool.run_admin(lab, "pool", "sign", path, should_check=False).returncode
        exit_codes = list(executor.map(sign_removal, ["lab1", "lab2"], paths))

        def count_labs():
            lines = pool.run_client("lab0", "--json", "pool", "labs", should_check=True).stdout.splitlines()
            return sum(json.loads(line)["state"] != "removed" for line in lines)

        wait_until(lambda: count_labs() < 6, 5)
        assert count_labs() == 6, f"expected 6 labs; got {count_labs()} after the exit codes {exit_codes}"
