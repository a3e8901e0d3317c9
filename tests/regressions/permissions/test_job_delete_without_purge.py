"""A user without `purge` deletes the admin's job. With --control that user has no `jobs` permission either."""

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def check_job_deletion(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--allow-native", lab=None, is_json=False) as pool:
        pool.start_all()
        admin = pool.get_config()
        pool.run_checked(
            "user",
            "add",
            "bob",
            "--allow",
            "read" if is_control else "read,jobs",
            "--lab-dir",
            pool.get_lab_directory(),
        )
        pool.run_checked("job", "submit", "--wrap", "echo result", "--name", "analysis", "--wait", config=admin)
        keys = [
            line.split()[-1]
            for line in pool.run_checked("ls", "lab-00:_jobs/output/", config=admin).stdout.splitlines()
        ]
        print(
            f"job delete as bob: {describe_result(pool.run_command('job', 'delete', 'analysis', config=pool.get_config(user='bob')))}"
        )
        result = pool.run_command("get", f"lab-00:_jobs/{keys[0]}", "--version", "1", config=admin)
        if result.stdout != "result\n":
            return f"expected a user without purge to remove no value irreversibly; got {describe_result(result)}"
    return None


def test_job_delete_without_purge(is_control):
    violation = check_job_deletion(is_control)
    assert not violation, violation
