"""Five of eleven labs leave a healthy pool, and the last sponsor signs their removals in sequence. No node fails, and
no command has --force. The saved values of a remaining lab must stay readable, or a removal must be refused.
`--control` waits for a healthy pool after each signature.
"""

import os
import time

from regressions.harness.membership import require_lab_success, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require_within, wait_until, write_files

ADDRESS = "lab-00:data/key"


def check_scenario(is_control):
    # At this rate 10 MB take as long to copy as 1 GB does at the default rate.
    with Pool("--labs=11", "--nodes-per-lab=1", "--sponsor-count=2", "--limit", "repair_bytes_per_second=2MB") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data")
        write_files(pool.root / "source", {str(index): os.urandom(500_000) for index in range(20)})
        pool.run_checked("sync", "source", "lab-00:data/run")
        pool.save_value(ADDRESS, "saved value")
        pool.wait_until_healthy()
        labs = [node.split(".")[0] for node in pool.locate_key(ADDRESS)["replicas"]]
        sponsor = next(lab for node in pool.nodes[1:] if (lab := node.split(".")[0]) not in labs)
        for lab in labs:
            require_lab_success(pool, pool.get_lab_directory(), "pool", "remove", lab, "-o", f"{lab}.toml")
        for lab in labs:
            result = run_lab_command(pool, pool.get_lab_directory(sponsor), "pool", "sign", f"{lab}.toml")
            print(lab, describe_result(result))
            if result.returncode != 0:
                command = ["pool", "publish", f"{lab}.toml"]
                require_within(
                    lambda command=command: pool.run_command(*command).returncode == 0, 300, "the removal", 1
                )
            if is_control:
                time.sleep(2)
                pool.wait_until_healthy(120, pool.get_config())
        if not wait_until(lambda: pool.get_value(ADDRESS, pool.create_client("lab-00")) == (0, "saved value"), 120, 2):
            return f"expected the saved value; got {pool.get_value(ADDRESS, pool.create_client('lab-00'))}"
    return None


def test_lab_removals_destroy_last_copies(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
