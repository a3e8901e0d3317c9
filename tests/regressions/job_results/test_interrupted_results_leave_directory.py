"""After an interrupted `job results -o` and a complete one, the output directory must hold only results.

`--control` interrupts nothing.
"""

import signal

from regressions.harness.pool import Pool
from regressions.harness.support import require, require_within


def test_interrupted_results_leave_directory(is_control):
    with Pool("--labs", 6, "--allow-native") as pool:
        pool.start_all()
        command = "yes $JESPER_TASK_INDEX | head -c 4000000"
        pool.run_checked("job", "submit", "--name=scan", "--wrap", command, "--array=0-19", "--wait")
        output_directory = pool.root / "results"
        list_partial_names = lambda: [path.name for path in output_directory.glob(".jesper-partial-*")]
        download = pool.start_command("job", "results", "scan", "-o", output_directory)
        if not is_control:
            require_within(list_partial_names, 60, "the start of the download", 0.001)
            download.send_signal(signal.SIGTERM)
        download.communicate()
        require((download.returncode == 0) == is_control, f"the download exited with {download.returncode}")
        pool.run_checked("job", "results", "scan", "-o", output_directory)
        assert not list_partial_names(), f"expected only results; got {list_partial_names()}"
