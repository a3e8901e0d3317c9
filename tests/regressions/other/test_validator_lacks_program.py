"""A validator gets the task's mounts, so /job must hold the job's program."""

from regressions.harness.jobs import wait_for_job
from regressions.harness.pool import Pool


def check_system(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--allow-native", is_json=False, is_text=False) as pool:
        pool.start_all()
        pool.write_file(
            "fit.py",
            "def square(value):\n    return value * value\n\nif __name__ == '__main__':\n    print(square(3))\n",
        )
        expected_expression = "9" if is_control else "__import__('fit').square(3)"
        pool.write_file("check.py", f"import sys\nassert int(sys.stdin.read()) == {expected_expression}\n")
        pool.run_checked("job", "submit", "fit.py", "--validator", "check.py")
        status = wait_for_job(pool, "fit.py", 60)
        if status["state"] == "failed":
            return f"expected the validator to import /job/fit.py and accept, got: {status['first_failure']['log'].splitlines()[-1]}"
        if status["state"] != "completed":
            raise RuntimeError(f"unexpected status {status}")


def test_validator_lacks_program(is_control):
    violation = check_system(is_control)
    assert not violation, violation
