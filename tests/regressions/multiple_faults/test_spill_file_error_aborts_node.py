"""One flipped bit on a node's disk must fail only the operations that need those bytes.

After a split, one bit flips in the unnamed file in which the owner's node keeps lineages. The control flips no bit.
"""

import os
import time
from pathlib import Path

from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

NODE = "lab-00.n00"


def check_node_survives(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--limit", "split_record_count=10") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        for index in range(15):
            pool.run_checked("put", "-", f"lab-00:data/{index:02}", input_text="value")
        if measure_wait(lambda: pool.locate_key("lab-00:data/00")["range"] != '["", end)', 30) is None:
            raise RuntimeError("the shard did not split within 30 s")
        process, data_directory = pool.processes[NODE], str(pool.get_node_directory(NODE) / "data")
        paths = []
        for path in Path(f"/proc/{process.pid}/fd").iterdir():
            try:
                target = os.readlink(path)
            except FileNotFoundError:
                continue
            if target.startswith(data_directory) and target.endswith("(deleted)") and path.stat().st_size:
                paths.append(path)
        if not paths:
            raise RuntimeError(f"{NODE} has no unnamed file in {data_directory}")
        for path in [] if is_control else paths:
            with open(path, "r+b", buffering=0) as file:
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 40)[0] ^ 1]), 40)
        for _ in range(5):
            result = pool.run_command("put", "-", "lab-00:data/00", input_text="new", timeout="2s")
            time.sleep(1)
        if process.poll() is None:
            return (
                None
                if result.returncode == 0
                else f"expected a saved put; got exit code {result.returncode}: {result.stderr}"
            )
        print("\n".join(line for line in pool.read_log(NODE).splitlines() if "spill" in line))
        return f"expected a running node; got exit code {process.returncode} of {NODE}, and exit code {result.returncode} for a put"


def test_spill_file_error_aborts_node(is_control):
    violation = check_node_survives(is_control)
    assert not violation, violation
