"""`job status` must not list a job as cancelled if nobody has cancelled it.

One process lists the jobs while another submits them. `--control` lists them only between the submissions.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from regressions.harness.pool import Pool


def check_states(pool, is_control):
    cancelled_names = set()
    with ThreadPoolExecutor(1) as executor:
        for index in range(30):
            submission = executor.submit(pool.run_command, "job", "submit", "--wrap=true", f"--name=job-{index}")
            if is_control:
                submission.result()
            while True:
                rows = map(json.loads, pool.run_checked("job", "status").stdout.splitlines())
                cancelled_names.update(row["name"] for row in rows if row["state"] == "cancelled")
                if submission.done():
                    break
            submission.result()
    return (
        [f"expected no cancelled job; {len(cancelled_names)} of 30 were listed as cancelled"] if cancelled_names else []
    )


def test_new_job_listed_as_cancelled(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native") as pool:
        pool.start_all()
        violation = check_states(pool, is_control)
    assert not violation, violation
