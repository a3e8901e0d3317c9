"""Verifies exports of snapshots that an owner saved through the client library of release 0.2.0, on an unchanged pool.

`trial/report` was written after `trial/adverse` = "3 events" and `trial/result` = "p=0.40", and none of them
changed afterwards. So every certified state that holds `report` holds exactly EXPECTED.
"""

import shutil
import subprocess
import tempfile
from pathlib import Path

from regressions.harness.nodes import BINARY
from regressions.harness.support import HarnessError, describe_result

EXPECTED = {"adverse": "3 events", "report": "final", "result": "p=0.40"}


def check_exports(is_control):
    with tempfile.TemporaryDirectory() as directory:
        directory = Path(directory)
        shutil.unpack_archive(Path(__file__).with_name("snapshot_omits_key_and_verifies.tar.xz"), directory)
        violations = []
        for name in ["honest"] if is_control else ["honest", "early-history", "two-cuts"]:
            output_directory = directory / f"{name}.extracted"
            command = [
                BINARY,
                "snapshot",
                "verify",
                directory / name,
                "--pool",
                directory / "pool.toml",
                "--extract",
                output_directory,
            ]
            result = subprocess.run(command, capture_output=True, text=True, timeout=60)
            values = {path.name: path.read_text() for path in sorted(output_directory.glob("trial/*"))}
            print(f"{name}: {describe_result(result)}")
            if name == "honest" and (result.returncode, values) != (0, EXPECTED):
                raise HarnessError(f"the honest export gives {values}")
            if result.returncode == 0 and values != EXPECTED:
                violations.append(f"{name} verifies with {values}")
    return f"expected a rejection, or {EXPECTED}; got: {'; '.join(violations)}" if violations else None


def test_snapshot_omits_key_and_verifies(is_control):
    violation = check_exports(is_control)
    assert not violation, violation
