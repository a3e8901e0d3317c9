"""Verifies a proof and an export of a private value of 33 stored bytes whose envelope declares 4 TB.

The owner saved it through the client library of release 0.2.0, on an unchanged pool.
"""

import shutil
import subprocess
import tempfile
from pathlib import Path

from regressions.harness.nodes import BINARY
from regressions.harness.support import HarnessError, describe_result


def check_sizes(is_control):
    with tempfile.TemporaryDirectory() as directory:
        directory = Path(directory)
        shutil.unpack_archive(Path(__file__).with_name("declared_size_verifies.tar.xz"), directory)
        violations = []
        for name in ["honest"] if is_control else ["size.proof", "declared-size"]:
            command = [BINARY, "verify", directory / name, "--pool", directory / "pool.toml"]
            result = subprocess.run(command, capture_output=True, text=True, timeout=60)
            if is_control and result.returncode != 0:
                raise HarnessError(f"the honest export gives {describe_result(result)}")
            if result.returncode == 0 and any(
                size in result.stdout for size in ["stores 4000000000000 bytes", "4.0 TB"]
            ):
                violations.append(describe_result(result))
    return (
        f"expected a rejection, or the size of the 33 stored bytes; got: {'; '.join(violations)}"
        if violations
        else None
    )


def test_declared_size_verifies(is_control):
    violation = check_sizes(is_control)
    assert not violation, violation
