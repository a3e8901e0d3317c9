"""A job is cancelled while its scheduler saves a large output, and is then deleted. The output's chunks must be freed.

With `--control` the job is deleted after it has completed.
"""

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import HarnessError, wait_until


def get_job_usage(pool):
    return next(
        (row for row in pool.query_json("du", timeout="20s") if row["name"] == "_jobs"),
        {"upload_bytes": 0, "total_bytes": 0},
    )


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="the chunks of an interrupted save stay", strict=False)
def test_deleted_job_keeps_partial_output(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--allow-native", timeout="3s") as pool:
        pool.start_all()
        # The save can end before the cancellation.
        for attempt in range(4):
            name = f"dump-{attempt}"
            pool.run_checked(
                "job",
                "submit",
                "--name",
                name,
                "--wrap",
                "head -c 60000000 /dev/zero",
                "--max-output",
                "100M",
                *(["--wait"] if is_control else []),
                timeout="20s",
            )
            if not is_control:
                wait_until(lambda: get_job_usage(pool)["upload_bytes"] > 1 << 20, 20, 0)
                pool.run_command("job", "cancel", name, timeout="20s")
            accepted_count = pool.query_json("job", "status", name, timeout="20s")[0]["accepted_count"]
            pool.run_checked("job", "delete", name, timeout="20s")
            if is_control or accepted_count == 0:
                break
        else:
            raise HarnessError("no cancellation has interrupted a save")

        # A stopped scheduler checks for late results for the last time after 62 s.
        assert wait_until(lambda: get_job_usage(pool)["total_bytes"] < 1 << 20, 80, 2), (
            f"expected under 1 MiB in `_jobs` 80 s after the deletion of the lab's last job; got {get_job_usage(pool)}"
        )
