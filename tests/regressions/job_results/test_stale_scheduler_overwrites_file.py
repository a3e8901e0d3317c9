"""A scheduler that was paused while another one completed its job must not overwrite a later value of an output file."""

import os
import signal
import time

from regressions.harness.jobs import get_job_status
from regressions.harness.pool import Pool
from regressions.harness.support import require_within

ADDRESS = "lab-00:work/fit/0/result"
# No state shows that the stale scheduler has given up. On a slow machine, this can only miss the bug.
OBSERVATION_SECONDS = 5


def is_stopped(process):
    return os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOHANG | os.WNOWAIT) is not None


def test_stale_scheduler_overwrites_file(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=2", "--allow-native") as pool:
        nodes = pool.list_lab_nodes("lab-00")
        pool.environments |= {node: {"JESPER_TEST_PAUSE_POINT": "before-job-file-put"} for node in nodes}
        pool.start_all()
        pool.run_checked("namespace", "create", "work")
        pool.run_command("job", "submit", "--name=fit", "--wrap=echo old > result", "--output-prefix=lab-00:work/fit/")
        require_within(lambda: any(is_stopped(pool.processes[node]) for node in nodes), 120, "a scheduler to pause")
        nodes.sort(key=lambda node: is_stopped(pool.processes[node]))

        def is_job_completed():
            pool.signal_nodes(nodes if is_control else nodes[:1], signal.SIGCONT)
            return get_job_status(pool, "fit")["state"] == "completed"

        require_within(is_job_completed, 180, "the other node to complete the job")
        pool.save_value(ADDRESS, "new", timeout="60s")
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            pool.signal_nodes(nodes, signal.SIGCONT)
            time.sleep(0.2)
        assert pool.get_value(ADDRESS, pool.get_config(), timeout="60s") == (0, "new")
