"""Concurrent 'job results -o' commands on one host must all succeed. --control gives each its own directory."""

import os

from regressions.harness.pool import Pool


def check_scenario(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", is_json=False) as pool:
        pool.start_all()
        pool.run_checked("job", "submit", "--wrap=echo value", "--array=0-59", "--wait")
        errors = []
        for round_index in range(20):
            paths = [pool.root / f"out-{round_index}-{index * is_control}" for index in range(6)]
            commands = [pool.start_command("job", "results", "wrap", "-o", path) for path in paths]
            for command in commands:
                error = command.communicate()[1]
                errors += [error] if command.returncode else []
            assert len(list(paths[0].glob("*.out"))) == 60, f"expected 60 outputs; got {os.listdir(paths[0])}"
        if errors:
            return f"expected 120 successful downloads; {len(errors)} failed, such as {errors[0]}"


def test_concurrent_result_downloads_fail(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
