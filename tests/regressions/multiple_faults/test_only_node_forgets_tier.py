"""A lab's only node gets a new disk while receipts are unreadable. It must not report a lower bound as the lab's tier.

The control keeps the disk. Native tasks need bubblewrap.
"""

from regressions.harness.pool import Pool
from regressions.harness.support import require, require_within, wait_until

LAYOUT = ["--labs=9", "--nodes-per-lab=1", "--allow-native", "--min-requesters=1"]


def test_only_node_forgets_tier(is_control):
    with Pool(*LAYOUT, "--tier=0,1GB,200", "--tier=1,2GB,1000") as pool:
        pool.start_all()
        pool.run_checked("job", "submit", "--wrap", "true", "--wait", lab="lab-01")
        labs = [row["lab"] for row in pool.query_checked("tier") if row["tier"] == 1]
        require(labs, "no lab has earned tier 1")
        lab, node = labs[0], f"{labs[0]}.n00"

        def get_tier():
            return ((pool.get_status(lab=lab) or {}).get("quota") or {}).get("tier")

        require_within(lambda: get_tier() == 1, 120, "tier 1")
        replicas = pool.locate_key("lab-01:_receipts/0")["replicas"]
        own_replicas = pool.locate_key(f"{lab}:_receipts/0")["replicas"]
        others = sorted(set(replicas) - {node}, key=lambda replica: replica in own_replicas)
        pool.stop_nodes([*others[:3], node])
        if not is_control:
            pool.erase_disk(node)
        pool.start_node(node)
        assert not wait_until(lambda: get_tier() == 0, 15), f"expected tier 1 or no tier for {lab}; got tier 0"
