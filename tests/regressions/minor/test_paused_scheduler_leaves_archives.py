"""A job's scheduler is paused while its tasks run. Another node completes the job, and the first one resumes. No archive
of the job may stay in `_jobs`.

The scheduler's reads race with its writes, so up to four jobs are tried. With `--control` the scheduler is killed.
"""

import signal
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until


def list_archives(pool, job_id):
    return pool.query_json("ls", f"lab-00:_jobs/output/{job_id}/", timeout="20s")


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a resumed scheduler saves archives of a completed job", strict=False)
def test_paused_scheduler_leaves_archives(is_control):
    with Pool(
        "--labs",
        "6",
        "--nodes-per-lab",
        "1",
        "--first-lab-nodes",
        "3",
        "--job-slots",
        "8",
        "--allow-native",
        timeout="3s",
    ) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "out", timeout="20s")
        job_ids = []
        for attempt in range(4):
            job_id = pool.query_json(
                "job",
                "submit",
                "--name",
                f"simulate-{attempt}",
                "--array",
                "0-299",
                "--verify",
                "none",
                "--output-prefix",
                f"lab-00:out/{attempt}/",
                "--wrap",
                "sleep 0.2; head -c 100000 /dev/urandom > sample",
                timeout="20s",
            )[0]["job_id"]
            job_ids.append(job_id)
            time.sleep(1)
            scheduler = pool.query_json("job", "status", job_id, timeout="20s")[0]["scheduler"]
            pool.processes[scheduler].send_signal(signal.SIGKILL if is_control else signal.SIGSTOP)
            pool.run_checked("job", "status", job_id, "--wait", timeout="20s")
            if is_control:
                pool.start_node(scheduler)
            else:
                pool.processes[scheduler].send_signal(signal.SIGCONT)
            time.sleep(5)
            if list_archives(pool, job_id):
                break
        # A stopped scheduler checks for late results for the last time after 62 s.
        if not wait_until(lambda: not list_archives(pool, job_ids[-1]), 80, 2):
            archives = list_archives(pool, job_ids[-1])
            raise AssertionError(
                f"expected no archive of a completed job; 85 s after its end, `_jobs/output/` has {len(archives)} "
                f"with {sum(archive['size'] for archive in archives)} bytes"
            )
