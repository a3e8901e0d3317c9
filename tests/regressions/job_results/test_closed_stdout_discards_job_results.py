"""With a closed stdout, `job results -o` must write its files or fail, and `--wait` must not report success for a failed job.

`--control` keeps stdout open.
"""

import os
import subprocess

from regressions.harness.pool import Pool


def check_closed_stdout(pool, is_control):
    def run_job_command(*arguments):
        read_descriptor, write_descriptor = os.pipe()
        if not is_control:
            os.close(read_descriptor)
        command = [pool.binary, "--config", str(pool.get_config()), "job", *map(str, arguments)]
        return subprocess.run(command, stdout=write_descriptor, stderr=subprocess.DEVNULL, timeout=100).returncode

    output_directory, failures = pool.root / "results", []
    for name in ["old", "new"]:
        pool.run_checked("job", "submit", "--wrap", f"echo {name}", "--array=0-9", "--name", name, "--wait")
    pool.run_checked("job", "results", "old", "-o", output_directory)
    exit_code = run_job_command("results", "new", "--json", "-o", output_directory)
    contents = {path.read_text() for path in output_directory.glob("*.out")}
    if exit_code == 0 and contents != {"new\n"}:
        failures.append(
            f"`job results new --json -o`: expected the new outputs or an error; got exit code 0 and {contents}"
        )
    for arguments in [
        ("submit", "--wrap", "exit 3", "--name=bad", "--attempts=1", "--wait"),
        ("status", "bad", "--wait", "--json"),
    ]:
        if (exit_code := run_job_command(*arguments)) == 0:
            failures.append(f"`job {arguments[0]} --wait` of a job that fails: expected exit code 1; got {exit_code}")
    return failures


def test_closed_stdout_discards_job_results(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native") as pool:
        pool.start_all()
        violation = check_closed_stdout(pool, is_control)
    assert not violation, violation
