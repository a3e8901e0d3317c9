"""An archived virtualenv in which two scripts are hard links must run, or be refused at submission.

With --control the second script is a copy.
"""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from regressions.harness.pool import Pool


def check_virtualenv(directory, is_control):
    virtualenv = directory / "venv"
    subprocess.run(["/usr/bin/python3", "-m", "venv", "--without-pip", virtualenv], check=True)
    (virtualenv / "bin/fit").write_text(f"#!{virtualenv}/bin/python3\nprint(1)\n")
    (virtualenv / "bin/fit").chmod(0o755)
    (shutil.copy if is_control else os.link)(virtualenv / "bin/fit", virtualenv / "bin/fit3")
    subprocess.run(["tar", "-C", directory, "-cf", directory / "venv.tar", "venv"], check=True)
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--allow-native", timeout="3s") as pool:
        pool.start_all()
        result = pool.run_command(
            "job", "submit", "--wrap", "fit && fit3", "--environment", directory / "venv.tar", "--wait", timeout="20s"
        )
        if result.returncode == 2 and not is_control:
            return print("refused:", result.stderr.strip())
        if result.returncode == 1:
            return (
                f"expected a completed job or a refused submission; got {result.stderr.strip().splitlines()[0][:250]}"
            )
        if result.returncode != 0:
            raise RuntimeError(result.stderr)


def test_environment_hard_link_fails(is_control):
    violation = check_virtualenv(Path(tempfile.mkdtemp()), is_control)
    assert not violation, violation
