"""Output after one background sleep must be returned or fail the task. --control omits the watchdog."""

from regressions.harness.pool import Pool


def check_scenario(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", is_json=False) as pool:
        pool.start_all()
        watchdog = "" if is_control else "(sleep 900; kill $writer) &\n"
        writer = "python3 -c 'import time; time.sleep(3); print(sum(range(10**7)))' &\nwriter=$!\n"
        pool.write_file("task.sh", f"#!/bin/bash\necho first\n{writer}{watchdog}")
        if pool.run_command("job", "submit", "task.sh", "--verify=all", "--attempts=1", "--wait").returncode == 0:
            output = pool.run_checked("job", "results", "task.sh").stdout
            if len(output.splitlines()) != 2:
                return f"expected two lines or a failed job; got a completed job with {output!r}"


def test_skipped_watchdog_hides_lost_output(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
