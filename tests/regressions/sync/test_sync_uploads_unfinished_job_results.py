"""A directory that `sync` uploads with exit code 0 must be downloadable, and must not include unfinished downloads.

Ctrl-C interrupts `job results -o`, which is then repeated. `--control` omits the interrupted run.
"""

import os
import signal
import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import require_within


def check_upload(pool, is_control):
    output_directory, command = pool.root / "results", [pool.binary, "--config", str(pool.get_config())]
    pool.run_checked("namespace", "create", "raw")
    pool.run_checked("job", "submit", "--wrap=seq 1000", "--array=0-399", "--name=count", "--wait")
    if not is_control:
        # Nobody reads the pipe, so the command is still running when the signal arrives.
        _, write_descriptor = os.pipe()
        process = subprocess.Popen(
            [*command, "--json", "job", "results", "count", "-o", output_directory],
            stdout=write_descriptor,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        require_within(lambda: any(output_directory.rglob("*.out")), 30, "a staged output", 0.001)
        process.send_signal(signal.SIGINT)
        process.wait(30)
    pool.run_checked("job", "results", "count", "-o", output_directory)
    pool.run_checked("sync", output_directory, "lab-00:raw/results")
    key_count = len(pool.run_checked("ls", "lab-00:raw/results/").stdout.splitlines())
    download = subprocess.run(
        [*command, "sync", "lab-00:raw/results", pool.root / "copy"], capture_output=True, text=True
    )
    if (key_count, download.returncode) == (400, 0):
        return []
    return [
        f"expected 400 keys and a download with exit code 0; got {key_count} keys and exit code {download.returncode}: "
        + download.stderr.strip().rpartition("\n")[2]
    ]


def test_sync_uploads_unfinished_job_results(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native") as pool:
        pool.start_all()
        violation = check_upload(pool, is_control)
    assert not violation, violation
