"""A lab stores more than the base tier's quota. Its writer gets a new disk, and cannot learn the lab's tier at first.

A put must not get "quota exceeded" then, and both the earned quota and its limit must apply afterwards.
The control keeps the disk. Native tasks need bubblewrap.
"""

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require, require_within, wait_until

LAYOUT = ["--labs=12", "--nodes-per-lab=1", "--allow-native", "--min-requesters=1"]
REFUSED_EXIT_CODE = 8


def test_new_disk_reports_false_quota(is_control):
    with Pool(*LAYOUT, "--tier=0,100KB,200", "--tier=1,1MB,1000") as pool:
        pool.start_all()
        pool.run_checked("job", "submit", "--wrap", "true", "--wait", lab="lab-01")
        labs = [row["lab"] for row in pool.query_checked("tier") if row["tier"] == 1]
        require(labs, "no lab has earned tier 1")
        lab, node = labs[0], f"{labs[0]}.n00"

        def put_value(byte_count):
            return pool.put_value(f"{lab}:data/key", "x" * byte_count, lab=lab, timeout="3s")

        def get_quota():
            return (pool.get_status(lab=lab) or {}).get("quota") or {}

        pool.run_checked("namespace", "create", "data", "--shared", lab=lab)
        require_within(lambda: get_quota().get("tier") == 1, 120, "tier 1")
        require_within(lambda: put_value(200_000).returncode == 0, 60, "the first put")
        require_within(lambda: get_quota().get("used_bytes", 0) > 200_000, 60, "the usage")

        # Three stopped replicas make the receipts unreadable. They include few of the lab's own replicas.
        replicas = set(pool.locate_key("lab-01:_receipts/0")["replicas"]) - {node}
        own_replicas = set(pool.locate_key(f"{lab}:_receipts/0")["replicas"])
        stopped_nodes = sorted(replicas, key=lambda replica: replica in own_replicas)[:3]
        pool.stop_nodes([*stopped_nodes, node])
        if not is_control:
            pool.erase_disk(node)

        def is_refused(byte_count):
            result = put_value(byte_count)
            print(describe_result(result))
            return result.returncode == REFUSED_EXIT_CODE

        pool.start_node(node)
        assert not wait_until(lambda: is_refused(10), 18), "a put within the earned quota was refused"
        pool.stop_node(node)
        pool.start_node(node)
        assert not wait_until(lambda: is_refused(10), 5), "a put within the earned quota was refused after a restart"

        for stopped_node in stopped_nodes:
            pool.start_node(stopped_node)
        assert wait_until(lambda: put_value(10).returncode == 0, 90), "no put was saved after the receipts' return"
        assert wait_until(lambda: is_refused(500_000), 60), "the quota of tier 1 is not enforced"
