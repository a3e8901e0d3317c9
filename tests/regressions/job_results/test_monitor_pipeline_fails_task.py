"""An idle background pipeline must fail its task with the cause, long before `--time`, unless it is redirected.

`--control` runs only the redirected one.
"""

from regressions.harness.jobs import wait_for_job
from regressions.harness.pool import Pool


def test_monitor_pipeline_fails_task(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--allow-native", is_json=False) as pool:
        pool.start_all()
        monitor = "(sleep 7200 | while read line; do :; done)"
        pool.write_file("redirected.sh", f"#!/bin/bash\n{monitor} >/dev/null 2>&1 &\necho result\n")
        pool.run_checked("job", "submit", "redirected.sh", "--wait")
        assert pool.run_checked("job", "results", "redirected.sh").stdout == "result\n"
        if is_control:
            return
        pool.write_file("task.sh", f"#!/bin/bash\n{monitor} &\necho result\n")
        pool.run_checked("job", "submit", "task.sh", "--time=1:00:00", "--attempts=1")
        status = wait_for_job(pool, "task.sh", 300)
        assert status["state"] == "failed", f"expected a failed job; got {status}"
        assert "background process kept standard output open" in pool.run_command("job", "status", "task.sh").stdout
