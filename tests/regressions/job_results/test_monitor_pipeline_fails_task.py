"""A background pipeline that prints nothing must not fail its task. `--control` redirects its outputs."""

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


@pytest.mark.xfail(reason="open bug")
def test_monitor_pipeline_fails_task(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--allow-native", is_json=False) as pool:
        pool.start_all()
        redirection = ">/dev/null 2>&1" if is_control else ""
        monitor = "{ sleep 600 | while read line; do :; done; }"
        pool.write_file("task.sh", f"#!/bin/bash\n{monitor} {redirection} &\necho result\n")
        result = pool.run_command("job", "submit", "task.sh", "--time", "10s", "--wait")
        assert result.returncode == 0, describe_result(result)
        assert pool.run_checked("job", "results", "task.sh").stdout == "result\n"
