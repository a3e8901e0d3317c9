"""`job submit --cpus-per-task=1` must set $SLURM_CPUS_PER_TASK to 1, as sbatch does and as the manual says of --cpus. With `--control` the flag's value is 2."""

import subprocess

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require


@pytest.mark.xfail(reason="one CPU counts as no setting")
def test_one_cpu_unsets_slurm_variable(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        script, cpu_count = pool.root / "fit.sh", 2 if is_control else 1
        script.write_text('#!/bin/sh\n#SBATCH --cpus-per-task=2\necho "cpus=${SLURM_CPUS_PER_TASK-unset}"\n')
        pool.run_checked("job", "submit", script, f"--cpus-per-task={cpu_count}", "--wait")
        command = [pool.binary, "--config", pool.directory / "lab-00/client.toml", "job", "results", "fit.sh"]
        output = subprocess.run(command, capture_output=True, text=True, check=True, timeout=60).stdout.strip()
        require(("cpus=" in output), f"job results printed no task output: {output!r}")
        assert f"cpus={cpu_count}" in output, (
            f"expected 'cpus={cpu_count}' with --cpus-per-task={cpu_count}; got {output!r}"
        )
