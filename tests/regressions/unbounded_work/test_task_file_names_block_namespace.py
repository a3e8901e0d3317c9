"""One task returns 498 files whose names extend each other, within all limits of saved files. Other keys of the output
namespace must stay writable, at the latest after those files are purged.

A task that fails because of its names passes. With `--control` the names are numbers.
"""

import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

PROGRAM = """
import os, sys
os.mkdir("a" * 250)
for length in range(1, 250):
    for path in ("a" * length, "a" * 250 + "/" + "b" * length) if sys.argv[1] == "nested" else (f"a-{length}", f"b-{length}"):
        open(path, "w").close()
"""
KEYS = ["README", "notes/today", "summary.csv", "run/1/result", "run2/0/result"]


def list_refusals(pool):
    results = {key: pool.run_command("put", "-", f"lab-00:results/{key}", input_text="x") for key in KEYS}
    return {key: result.stderr.strip() for key, result in results.items() if result.returncode != 0}


@pytest.mark.xfail(reason="keys at the depth limit block unrelated ones")
def test_task_file_names_block_namespace(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "results")
        (pool.root / "names.py").write_text(PROGRAM)
        pool.run_checked(
            "job",
            "submit",
            pool.root / "names.py",
            "numbers" if is_control else "nested",
            "--verify",
            "none",
            "--output-prefix",
            "lab-00:results/run/",
        )
        wait_until(lambda: pool.query_json("job", "status", "names.py")[0]["state"] in ("completed", "failed"), 15, 1)
        status = pool.query_json("job", "status", "names.py")[0]
        print("job:", status["state"], status["waiting_reason"])
        pool.run_command("job", "cancel", "names.py")
        time.sleep(2)
        print("purge exit code:", pool.run_command("rm", "-r", "--purge", "lab-00:results/run/").returncode)
        assert not (refusals := list_refusals(pool)), (
            f"expected that ordinary keys are writable after the purge; the puts of {list(refusals)} "
            f"({len(refusals)} of {len(KEYS)}) fail with {next(iter(refusals.values()))}"
        )
