"""A script has `#SBATCH --mem-per-cpu=200M`, and `job submit` gets `--cpus-per-task=2`. As in Slurm, a task may then use
400 MiB, so one that allocates 280 MiB must complete.

A refusal at submission also passes. With `--control` the CPU count is an #SBATCH line instead of a flag.
"""

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import HarnessError, require

COMMAND = "python3 -c 'import time; data = b\"x\" * (280 << 20); time.sleep(1); print(len(data) >> 20)'\n"


@pytest.mark.xfail(reason="the directive is applied before the flag")
def test_mem_per_cpu_ignores_cpus_flag(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        script = pool.root / "fit.sh"
        cpu_directive, flags = ("#SBATCH --cpus-per-task=2\n", []) if is_control else ("", ["--cpus-per-task=2"])
        script.write_text(f"#!/bin/sh\n#SBATCH --mem-per-cpu=200M\n{cpu_directive}{COMMAND}")
        submission = pool.run_command("job", "submit", script, "--attempts", "1", *flags)
        if submission.returncode != 0:
            if "mem-per-cpu" in submission.stderr and not is_control:
                return
            raise HarnessError(f"job submit exited with {submission.returncode}: {submission.stderr}")
        result = pool.run_command("job", "status", "fit.sh", "--wait")
        if result.returncode == 0:
            return
        report = result.stdout + result.stderr + pool.run_command("job", "status", "fit.sh").stdout
        require(("memory" in report.lower()), f"the job failed for another cause than its memory limit: {report}")
        raise AssertionError(
            f"expected a completed job with a limit of 400 MiB; got exit code {result.returncode}: {report[:700]}"
        )
