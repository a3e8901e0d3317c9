"""A node with about 3,000 small shards of one writer is drained. With --control it has about 1,000."""

import pytest

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import wait_until
from regressions.status.test_deep_lineage_hides_shards import check_pool as create_deep_lineage


@pytest.mark.xfail(reason="open bug that depends on timing", strict=False)
def test_large_drain_slows_down(is_control):
    with FoundedPool() as pool:
        create_deep_lineage(pool, is_control)
        pool.deploy_node(pool.add_node("lab1", "n1"))
        pool.run_admin("lab1", "node", "drain", "n0")
        count_shards = lambda: pool.get_metrics("lab1.n0").get("replica_shards")
        assert wait_until(lambda: count_shards() == 0, 120, 2), (
            f"expected the drain to end within 120 s; got {count_shards()} remaining shards"
        )
