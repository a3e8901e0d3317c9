"""An applicant is signed offline, creates its lab again, and is admitted online. The first certificate is then published.
The admitted lab's addresses must keep working. `--control` gives the first application another name."""

import time

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import describe_result


def check_scenario(is_control):
    with FoundedPool() as pool:
        pool.found_pool(7, 1, "--sponsor-count=2")
        pool.run_admin("first", "lab", "create", "euler" if is_control else "gauss")
        pool.add_node("unused", "n0", lab_directory="first")
        pool.run_admin("lab0", "pool", "admit", "first/lab.toml", "-o", "first.toml", "--offline")
        first_id = (
            pool.run_admin("lab1", "pool", "sign", "first.toml", "--offline").stdout.split("(id ")[1].split(")")[0]
        )
        pool.admit_lab("gauss", 1)
        pool.wait_until_healthy()
        pool.run_client("gauss", "namespace", "create", "raw", "--shared", should_check=True)
        pool.put_value("gauss", "raw/a", "saved", should_check=True)
        print("publish:", describe_result(pool.run_client("lab2", "pool", "publish", "first.toml")))

        def read_value():
            time.sleep(3)
            print(pool.run_client("gauss", "pool", "labs").stdout)
            return pool.run_client("gauss", "get", "gauss:raw/a")

        if (before := read_value()).stdout != "saved":
            pool.sign_decision(pool.labs, "remove", first_id)
            return (
                f"get gives {describe_result(before)}; after the duplicate's removal, {describe_result(read_value())}"
            )


def test_published_admission_duplicates_lab_name(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
