"""A task must find each --input under its key's name, or the submission must be refused.

The file name is in Latin-1. With --control it is in UTF-8.
"""

import json
import os
import tempfile
from pathlib import Path

from regressions.harness.pool import Pool


def check_input_name(directory, is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--allow-native", timeout="3s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared", timeout="20s")
        name = "5\u00b5m.csv".encode("utf-8" if is_control else "latin-1")
        (directory / "source").mkdir()
        (directory / "source" / os.fsdecode(name)).write_text("1")
        pool.run_checked("sync", directory / "source", "lab-00:raw/scans", timeout="20s")
        result = pool.run_command(
            "job",
            "submit",
            "--wrap",
            "ls /input | od -An -v -tx1",
            "--input",
            "lab-00:raw/scans/",
            "--wait",
            timeout="20s",
        )
        if result.returncode == 2 and not is_control:
            return print("refused:", result.stderr.strip())
        if result.returncode != 0:
            raise RuntimeError(result.stderr)
        pool.run_checked(
            "job", "results", json.loads(result.stdout.splitlines()[0])["job_id"], "-o", directory / "results"
        )
        actual_name = bytes.fromhex((directory / "results" / "0.out").read_text()).rstrip(b"\n")
        if actual_name != name:
            return f"expected /input to hold {name}, or a refusal; got {actual_name} and a completed job"


def test_job_input_name_replaced(is_control):
    violation = check_input_name(Path(tempfile.mkdtemp()), is_control)
    assert not violation, violation
