"""A native task whose background process waits for a clock time and then writes must return that output, or fail.

`--control` ends the script with `wait`.
"""

from regressions.harness.pool import Pool


def test_background_timer_output_lost(is_control):
    with Pool("--labs", 6, "--allow-native", is_json=False) as pool:
        pool.start_all()
        timer = "python3 -c 'import threading; threading.Event().wait(20)'"
        script = f"echo first\n({timer}; echo second) &\n" + ("wait\n" if is_control else "")
        pool.write_file("task.sh", f"#!/bin/bash\n{script}")
        if pool.run_command("job", "submit", "task.sh", "--verify", "all", "--wait").returncode != 0 and not is_control:
            return
        output = pool.run_checked("job", "results", "task.sh").stdout
        assert output == "first\nsecond\n", f"expected both lines or a failed job; got a completed job with {output!r}"
