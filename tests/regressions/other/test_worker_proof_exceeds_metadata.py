"""A lab replaces its founding node and rotates its root key up to 40 times. Its tasks must still get receipts."""

import time

from regressions.harness.membership import add_node
from regressions.harness.pool import Pool
from regressions.harness.support import require
from regressions.harness.traces import replay_trace


def check_receipts(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1) as pool:
        pool.start_all()
        pool.start_node(add_node(pool, "lab-00", "added"))
        pool.run_checked("node", "drain", "n00", "--wait", "--lab-dir", pool.directory / "lab-00")
        pool.run_checked("node", "retire", "n00", "--lab-dir", pool.directory / "lab-00")
        pool.stop_nodes(["lab-00.n00"])
        for rotation_count in range(1, 21 if is_control else 41):
            pool.run_checked("lab", "rotate-key", "--lab-dir", pool.directory / "lab-00")
            if rotation_count == 20 or rotation_count >= 30:
                time.sleep(1)
                (task,) = replay_trace(
                    pool, [{"op": "task", "lab": 1, "task": f"t{rotation_count}", "worker": 0, "attempt": 0}]
                )
                require(task["status"] == "ok" or rotation_count > 20, f"the task failed after 20 rotations: {task}")
                if task["status"] != "ok":
                    return f"expected a receipt after {rotation_count} rotations, got {task['status']}: {task.get('error')}"


def test_worker_proof_exceeds_metadata(is_control):
    violation = check_receipts(is_control)
    assert not violation, violation
