"""Verifies a proof that an owner made alone, with the library of release 0.2.0, after a `repair --force` on an unchanged pool.

The only value that `trial/result` ever had is "p=0.40" (honest.proof). after.proof is a real proof from after the repair.
"""

import shutil
import subprocess
import tempfile
from pathlib import Path

from regressions.harness.nodes import BINARY
from regressions.harness.support import HarnessError, describe_result


def check_proofs(is_control):
    with tempfile.TemporaryDirectory() as directory:
        directory = Path(directory)
        shutil.unpack_archive(Path(__file__).with_name("reused_witnesses_forge_history.tar.xz"), directory)

        def verify_proof(name, value=None):
            command = [BINARY, "verify", directory / name, "--pool", directory / "pool.toml"]
            if value:
                (directory / "value").write_text(value)
                command += ["--value", directory / "value"]
            return subprocess.run(command, capture_output=True, text=True, timeout=60)

        for result in [verify_proof("honest.proof", "p=0.40"), verify_proof("after.proof")]:
            print(describe_result(result))
            if result.returncode != 0:
                raise HarnessError("a real proof is rejected")
        result = verify_proof("honest.proof" if is_control else "forged.proof", "p=0.04")
        if result.returncode == 0:
            return f"expected a rejection of the value p=0.04, which was never saved; got {describe_result(result)}"
    return None


def test_reused_witnesses_forge_history(is_control):
    violation = check_proofs(is_control)
    assert not violation, violation
