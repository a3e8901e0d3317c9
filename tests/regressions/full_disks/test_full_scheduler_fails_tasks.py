"""A scheduler's full disk must not fail a task, and outputs that exceed its spool together must all be saved.

`--control` leaves the disk empty.
"""

import subprocess

from regressions.harness.jobs import get_job_status, wait_for_job
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, require_within

FILE_SYSTEM_BYTES, OUTPUT_BYTES, TASK_COUNT = 16 * MIB, 7_000_000, 3


def test_full_scheduler_fails_tasks(is_control):
    layout = ["--labs=6", "--nodes-per-lab=1", "--allow-native", "--disk-limit=100MB"]
    with Pool(*layout, is_json=False) as pool:
        pool.start_all()
        directory = pool.get_data_directory("lab-00.n00") / "jobs/scratch"
        require_within(directory.exists, 60, "the creation of the scratch directory")
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={FILE_SYSTEM_BYTES}", "tmpfs", directory], check=True)
        pool.mounts.append(directory)
        (directory / "filler").write_bytes(bytes(0 if is_control else FILE_SYSTEM_BYTES))
        command = f"yes $JESPER_TASK_INDEX | head -c {OUTPUT_BYTES}"
        pool.run_checked(
            "job", "submit", "--wrap", command, f"--array=0-{TASK_COUNT - 1}", "--attempts=1", "--verify=all"
        )

        def has_noticed_full_disk():
            status = get_job_status(pool, "wrap")
            return status["state"] in ("failed", "completed") or "cannot store" in (status.get("waiting_reason") or "")

        require_within(has_noticed_full_disk, 300, "an outcome or a report of the full disk", 1)
        (directory / "filler").unlink()
        status = wait_for_job(pool, "wrap", 300)
        assert status["state"] == "completed", f"expected a completed job; got {status}"
        expected = "".join(f"{index}\n" * (OUTPUT_BYTES // 2) for index in range(TASK_COUNT))
        assert pool.run_checked("job", "results", "wrap").stdout == expected, "the outputs differ"
