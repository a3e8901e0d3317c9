"""An honest replica reaches its disk limit and refuses later commits. It must not fail audits of values that it never receipted."""

import signal
import time

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until


def check_audits(is_control):
    with Pool(
        "--labs", 8, "--nodes-per-lab", 1, "--limit", "audit_interval_ms=300", "--limit", "repair_grace_ms=10000"
    ) as pool:

        def list_owners(node):
            return [lab for lab in range(8) if node in pool.locate_key(f"lab-0{lab}:data/key")["replicas"]]

        def restart_node(node, config_text):
            pool.stop_nodes([node], signal.SIGTERM)
            (pool.get_node_directory(node) / "node.toml").write_text(config_text)
            pool.start_node(node)

        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        node = pool.locate_key("lab-00:data/key")["replicas"][0]
        config_text, owners = (pool.get_node_directory(node) / "node.toml").read_text(), list_owners(node)
        restart_node(node, ("" if is_control else "disk_limit_bytes = 30000000\n") + config_text)
        for index in range(70):
            pool.save_value(f"lab-00:data/key-{index}", str(index % 10) * 900_000)
        wait_until(lambda: pool.list_problems("failed_audit"), 90, 2)
        time.sleep(15)
        restart_node(node, config_text)
        time.sleep(10)
        print(f"owners whose shards {node} replicates: {owners} before, {list_owners(node)} after its limit is removed")
        if problems := pool.list_problems("failed_audit"):
            return f"expected no failed audit, got {problems[0]['description']!r}"


def test_full_replica_fails_audit(is_control):
    violation = check_audits(is_control)
    assert not violation, violation
