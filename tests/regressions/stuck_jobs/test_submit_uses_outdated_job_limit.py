"""An amendment raises the base tier's tasks per job from 100 to 200. A lab whose client has used the pool before must
then be able to submit 150 tasks.

With `--control` `jesper status` precedes the submission.
"""

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until


@pytest.mark.xfail(reason="job submit checks the limit of the client's outdated membership")
def test_submit_uses_outdated_job_limit(is_control):
    with Pool(
        "--labs", "6", "--nodes-per-lab", "1", "--sponsor-count", "1", "--tier", "0,1GB,100", timeout="60s"
    ) as pool:
        pool.start_all()
        pool.run_checked(
            "pool",
            "amend",
            "--tier",
            "0,1GB,200",
            "-o",
            pool.root / "amendment.toml",
            "--lab-dir",
            pool.directory / "lab-01",
            lab="lab-01",
        )
        results = []

        def submit_job():
            if is_control:
                pool.get_status()
            results.append(pool.run_command("job", "submit", "--array", "0-149", "--wrap", "true"))
            return results[-1].returncode == 0

        assert wait_until(submit_job, 45, 3), (
            f"expected a queued job; all {len(results)} submissions in 45 s exit with {results[-1].returncode}: "
            f"{results[-1].stderr.strip()}"
        )
