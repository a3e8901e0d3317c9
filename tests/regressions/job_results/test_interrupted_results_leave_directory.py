"""After an interrupted `job results -o` and a complete one, the output directory must hold only results.

`--control` interrupts nothing.
"""

import signal

from regressions.harness.pause_points import finish_paused_command, start_paused_command
from regressions.harness.pool import Pool
from regressions.harness.support import require


def test_interrupted_results_leave_directory(is_control):
    with Pool("--labs", 6, "--allow-native") as pool:
        pool.start_all()
        command = "yes $JESPER_TASK_INDEX | head -c 4000000"
        pool.run_checked("job", "submit", "--name=scan", "--wrap", command, "--array=0-19", "--wait")
        output_directory = pool.root / "results"
        list_partial_names = lambda: [path.name for path in output_directory.glob(".jesper-partial-*")]
        download = start_paused_command(
            pool, "after-job-output-fetch", "job", "results", "scan", "-o", output_directory
        )
        require(list_partial_names(), "the download has no staging directory")
        exit_code = finish_paused_command(download, None if is_control else signal.SIGTERM)
        require((exit_code == 0) == is_control, f"the download exited with {exit_code}")
        pool.run_checked("job", "results", "scan", "-o", output_directory)
        assert not list_partial_names(), f"expected only results; got {list_partial_names()}"
