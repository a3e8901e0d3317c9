"""Two replicas are retired while their labs are down. The writer and three replicas keep serving. The owner's other node
then loses only its link to the writer.

Reads must continue, and no possible loss may arise. `--control` keeps that link.
"""

import time

from regressions.harness.membership import retire_node
from regressions.harness.network_faults import enable_firewall, heal_partitions, partition_nodes
from regressions.harness.pool import Pool

ADDRESS = "lab-00:data/key"


def test_standby_forces_seal_beside_running_writer(is_control):
    with Pool("--labs=6", "--nodes-per-lab=2", "--limit=repair_grace_ms=3s") as pool:
        enable_firewall(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
        time.sleep(5)
        pool.save_value(ADDRESS, "value", timeout="60s")
        location = pool.locate_key(ADDRESS)
        writer, retired = location["writer"], location["replicas"][:2]
        (standby,) = set(pool.list_lab_nodes("lab-00")) - {writer}
        stopped = [node for replica in retired for node in pool.list_lab_nodes(replica.split(".")[0])]
        pool.stop_nodes(stopped)
        for node in retired:
            retire_node(pool, node)
        time.sleep(8)
        pool.save_value(ADDRESS, "value")
        if not is_control:
            partition_nodes(pool, [writer], [standby])
        deadline = time.monotonic() + 35
        while time.monotonic() < deadline:
            pool.put_value(ADDRESS + "-2", "value", timeout="4s")
            time.sleep(2)
        heal_partitions()
        pool.start_nodes(set(stopped) - set(retired))
        answer = pool.get_value(ADDRESS, pool.create_client("lab-00"), "60s")
        losses = [problem for problem in pool.list_problems("possible_loss") if problem.get("owner") == "lab-00"]
        assert (answer, losses) == ((0, "value"), []), f"expected the value and no loss, got {answer} and {losses}"
