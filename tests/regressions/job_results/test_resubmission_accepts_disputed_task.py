"""A task on which three labs disagreed must not be accepted from one lab after a resubmission.

`--control` uses `--verify all`.
"""

from regressions.harness.jobs import wait_for_job
from regressions.harness.pool import Pool

# Only task 0 is not deterministic. It is slower than the other tasks, which confirm its worker if they run beside it.
COMMAND = 'if [ "$JESPER_TASK_INDEX" = 0 ]; then sleep 8; date +%N; else sleep 1; echo constant; fi'


def test_resubmission_accepts_disputed_task(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", "--job-slots=8") as pool:
        pool.start_all()
        arguments = ["--attempts=1", "--wrap", COMMAND, *(["--verify=all"] if is_control else [])]
        for max_parallel in (1, 20):
            pool.run_checked("job", "submit", f"--array=0-199%{max_parallel}", *arguments)
            status = wait_for_job(pool, "wrap", 300)
            assert "not deterministic" in (status["error"] or ""), (
                f"expected a failure at %{max_parallel}; got {status}"
            )
