"""A job file has `wrap` and `arguments`. It must be accepted, or its refusal must name `arguments`.

With `--control` the file has no `arguments`.
"""

import tempfile
from pathlib import Path

import pytest

from regressions.harness.pool import Pool


@pytest.mark.xfail(reason="the error names a PROGRAM that the file does not have")
def test_job_file_refusal_names_wrong_cause(is_control):
    directory = Path(tempfile.gettempdir())
    path = directory / "job.toml"
    path.write_text("wrap = 'echo \"$1\"'\n" + ("" if is_control else 'arguments = ["first"]\n'))
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        result = pool.run_command("job", "submit", path)
        if result.returncode == 0 or "arguments" in result.stderr.lower():
            return
        raise AssertionError(f"expected a job, or a refusal that names `arguments`; got {result.stderr.strip()!r}")
