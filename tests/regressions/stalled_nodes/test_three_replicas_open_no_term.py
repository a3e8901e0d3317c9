"""Three replicas and a node of the owner are up, in two states in which another node may hold a saved write.

With --control a fourth replica is up.
"""

import time

import pytest

from regressions.harness.disk_faults import hang_disk
from regressions.harness.network_faults import drop_incoming_packets
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

ADDRESS, TIMEOUT_SECONDS = "lab-00:data/key", 30


def require_write(pool, *arguments):
    is_saved = lambda: pool.run_command(*arguments, input_text="value").returncode == 0
    assert measure_wait(is_saved, TIMEOUT_SECONDS) is not None, f"no write was saved in {TIMEOUT_SECONDS} s"


@pytest.mark.xfail(reason="open bug: a lab's first term needs four replicas")
def test_three_replicas_open_no_first_term(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--first-lab-nodes", 1) as pool:
        for node in sorted(pool.nodes)[: 5 if is_control else 4]:
            pool.start_node(node)
        require_write(pool, "namespace", "create", "data", "--shared")


@pytest.mark.xfail(reason="open bug that depends on timing", strict=False)
def test_three_replicas_finish_no_failover(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--first-lab-nodes", 2) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        location = pool.locate_key(ADDRESS)
        [candidate] = set(pool.list_lab_nodes("lab-00")) - {location["writer"]}
        # The candidate collects the replicas' promises, but never its own.
        hang_disk(pool, candidate)
        pool.stop_node(location["writer"])
        time.sleep(8)
        drop_incoming_packets(pool, [candidate])
        pool.processes[candidate].kill()
        for replica in location["replicas"][: 1 if is_control else 2]:
            pool.stop_node(replica)
        pool.start_node(location["writer"])
        require_write(pool, "put", "-", ADDRESS)
