"""After `job delete` has purged a job's outputs, the job must not be reported as completed."""

import time

from regressions.harness.jobs import get_job_status
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait, wait_until

QUOTA_BYTES = 10_000_000
SUBMIT_ARGUMENTS = [
    "job",
    "submit",
    "--name",
    "scan",
    "--wrap",
    "yes $JESPER_TASK_INDEX | head -c 2000000",
    "--array",
    "0-3",
    "--wait",
]


def check_system(is_control):
    with Pool(
        "--labs",
        6,
        "--nodes-per-lab",
        1,
        "--allow-native",
        "--tier",
        f"0,{QUOTA_BYTES},10000",
        is_json=False,
        is_text=False,
    ) as pool:
        pool.start_all()
        get_usage = lambda: pool.get_status()["quota"]["used_bytes"]
        pool.run_checked("namespace", "create", "raw")
        pool.run_checked(*SUBMIT_ARGUMENTS)
        if not is_control:
            for index in range(20):
                if pool.run_command("put", "-", f"lab-00:raw/{index}", input_bytes=bytes(500_000)).returncode == 8:
                    break
                time.sleep(0.5)
            if measure_wait(lambda: get_usage() >= QUOTA_BYTES, 20) is None:
                raise RuntimeError("the lab did not reach its quota")
        deletion = pool.run_command("job", "delete", "scan")
        print(f"job delete exited with {deletion.returncode}: {deletion.stderr[:90]}")
        wait_until(lambda: get_usage() < QUOTA_BYTES * 0.8, 15)
        print(f"usage afterwards: {get_usage()} of {QUOTA_BYTES} bytes")
        state = get_job_status(pool, "scan")["state"]
        submission = pool.run_command(*SUBMIT_ARGUMENTS)
        results = pool.run_command("job", "results", "scan")
        if submission.returncode == 0 and len(results.stdout) != 8_000_000:
            return (
                f"expected state deleted, or a completed job with its outputs; got state {state}, exit code 0 from "
                f"`job submit --wait`, and {len(results.stdout)} of 8000000 bytes from `job results` (exit code {results.returncode})"
            )


def test_delete_over_quota_stays_completed(is_control):
    violation = check_system(is_control)
    assert not violation, violation
