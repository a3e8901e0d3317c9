"""A replica whose fdatasync never returns is not reported, and still counts as a copy.

In the control each fdatasync takes 1 s, which status reports.
"""

import os
import time

import jesper

from regressions.harness.disk_faults import delay_log_syncs
from regressions.harness.pool import Pool

HUNG_NODE = "lab-02.n00"
OBSERVATION_SECONDS = 75


def check_scenario(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, is_text=False, timeout="5s") as pool:
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=20)
        client.create_namespace("raw", shared=True)
        delay_log_syncs(pool, HUNG_NODE, 1 if is_control else 600)
        deadline, saved_count, is_reported = time.monotonic() + OBSERVATION_SECONDS, 0, False
        while time.monotonic() < deadline and not is_reported:
            for _ in range(20):
                client.put(f"lab-00:raw/{saved_count}", os.urandom(500))
                saved_count += 1
                time.sleep(0.1)
            status = pool.get_status()
            is_reported = any(HUNG_NODE in str(problem) for problem in status["problems"])
        print(
            f"expected a problem that names {HUNG_NODE} within {OBSERVATION_SECONDS} s; got, after {saved_count} puts, "
            f"health {status['health']}, copy_counts {status.get('copy_counts')} and "
            f"problems {[(problem['kind'], problem.get('node')) for problem in status['problems']]}"
        )
        return int(not is_reported)


def test_hung_disk_not_reported(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
