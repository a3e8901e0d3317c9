"""The disk of the node that is second in failover order hangs, and then the writer crashes.

Five replicas and the owner's third node stay healthy, so writes must make progress. With --control the disk does not hang.
"""

import time

from regressions.harness.disk_faults import hang_disk
from regressions.harness.network_faults import drop_incoming_packets
from regressions.harness.pool import Pool

ADDRESS, OUTAGE_SECONDS = "lab-00:data/key", 70


def check_failover(is_control):
    with Pool("--labs", 7, "--nodes-per-lab", 1, "--first-lab-nodes", 3) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        writer, successor = pool.find_successor(ADDRESS)
        pool.run_checked("put", "-", ADDRESS, input_text="before")
        if not is_control:
            hang_disk(pool, successor)
        pool.stop_node(writer)
        deadline, put_count = time.monotonic() + OUTAGE_SECONDS, 0
        while time.monotonic() < deadline:
            result = pool.run_command("put", "-", ADDRESS, input_text="during")
            put_count += 1
            if result.returncode == 0:
                print(f"put {put_count} was saved")
                return None
        print(f"{result.stderr.strip()}\nstatus: {[problem[:100] for problem in pool.describe_problems()]}")
        drop_incoming_packets(pool, [successor])
        pool.processes[successor].kill()
        print(
            f"put after {successor} was killed: exit code {pool.run_command('put', '-', ADDRESS, input_text='after').returncode}"
        )
        return (
            f"expected a saved put, because five replicas and a third node of the owner are healthy; got {put_count} "
            f"failed puts in {OUTAGE_SECONDS} s while the disk of {successor} hung"
        )


def test_hung_disk_blocks_failover(is_control):
    violation = check_failover(is_control)
    assert not violation, violation
