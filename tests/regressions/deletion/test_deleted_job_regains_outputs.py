"""No output of a deleted job may be saved after `job delete` has succeeded."""

import signal
import time

from regressions.harness.jobs import get_job_status
from regressions.harness.pool import Pool
from regressions.harness.support import wait_until


def check_system(is_control):
    with Pool(
        "--labs", 6, "--nodes-per-lab", 1, "--first-lab-nodes", 3, "--allow-native", is_json=False, is_text=False
    ) as pool:
        pool.start_all()
        for attempt in range(4):
            job = (
                pool.run_checked(
                    "job",
                    "submit",
                    "--name",
                    f"private-{attempt}",
                    "--wrap",
                    "sleep 0.5; echo patient data",
                    "--array",
                    "0-999",
                    "--verify",
                    "none",
                )
                .stdout.decode()
                .strip()
            )
            wait_until(lambda: get_job_status(pool, job).get("accepted_count"), 30)
            scheduler = pool.processes[get_job_status(pool, job)["scheduler"]]
            if not is_control:
                scheduler.send_signal(signal.SIGSTOP)
            pool.run_checked("job", "cancel", job)
            time.sleep(1)
            deletion = pool.run_command("job", "delete", job)
            scheduler.send_signal(signal.SIGCONT)
            time.sleep(10)
            rows = pool.query_json("ls", f"lab-00:_jobs/output/{job}/")
            if deletion.returncode == 0 and rows:
                value = pool.run_command("get", f"lab-00:_jobs/{rows[0]['key']}").stdout
                return f"expected no outputs of the deleted job, got {len(rows)}, of which the first reads {value!r}"


def test_deleted_job_regains_outputs(is_control):
    violation = check_system(is_control)
    assert not violation, violation
