"""An #SBATCH line whose separator is U+00A0, as pasted from a web page, must apply, warn or be refused.

With --control the separator is U+0020.
"""

import tempfile
from pathlib import Path

from regressions.harness.pool import Pool


def check_directive(directory, is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--allow-native", timeout="3s") as pool:
        pool.start_all()
        separator = " " if is_control else "\u00a0"
        script = directory / "sweep.sh"
        script.write_bytes(f"#!/bin/sh\n#SBATCH{separator}--array=1-3\necho $SLURM_ARRAY_TASK_ID\n".encode())
        result = pool.run_command("job", "submit", script, "--wait", timeout="20s")
        if "SBATCH" in result.stderr and not is_control:
            return print("reported:", result.stderr.strip())
        if result.returncode != 0:
            raise RuntimeError(result.stderr)
        pool.run_checked("job", "results", "sweep.sh", "-o", directory / "results", timeout="20s")
        indexes = sorted(path.read_text().strip() for path in (directory / "results").glob("*.out"))
        if indexes != ["1", "2", "3"]:
            return f"expected tasks 1 to 3, a warning or a refusal; got a completed job with tasks {indexes} and no warning"


def test_directive_after_no_break_space_ignored(is_control):
    violation = check_directive(Path(tempfile.mkdtemp()), is_control)
    assert not violation, violation
