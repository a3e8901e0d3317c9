"""The tasks of a native job must see equal times for its program file on every worker.

They print its status change time, or with `--control` its modification time.
"""

from regressions.harness.pool import Pool


def test_change_time_differs_between_workers(is_control):
    with Pool("--labs", 6, "--allow-native", is_json=False) as pool:
        pool.start_all()
        pool.write_file("task.sh", f'#!/bin/bash\nstat --format={"%y" if is_control else "%z"} "$0"\n')
        pool.run_checked("job", "submit", "task.sh", "--array", "0-19", "--verify", "none", "--wait")
        times = set(pool.run_checked("job", "results", "task.sh").stdout.splitlines())
        assert len(times) == 1, f"expected one time from 20 tasks; got {len(times)}: {sorted(times)[:3]}"
