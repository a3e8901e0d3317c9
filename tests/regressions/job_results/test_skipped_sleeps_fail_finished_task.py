"""A sleeping monitor must be named as the cause of a failure, and no limit. --control redirects it, and must succeed."""

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def check_scenario(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", is_json=False) as pool:
        pool.start_all()
        # One second of CPU time every 10 minutes, such as the compression of a checkpoint.
        work = "python3 -c 'import time\nwhile time.process_time() < 1: pass'"
        redirection = ">/dev/null 2>&1" if is_control else ""
        pool.write_file("task.sh", f"#!/bin/bash\n(while sleep 600; do {work}; done) {redirection} &\necho result\n")
        result = pool.run_command("job", "submit", "task.sh", "--time=5:00", "--attempts=1", "--wait")
        if is_control and result.returncode != 0:
            return f"expected a completed job; got {describe_result(result)}"
        if not is_control and "background process kept standard output open" not in result.stderr:
            return f"expected a failure that names the background process; got {describe_result(result)}"


def test_skipped_sleeps_fail_finished_task(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
