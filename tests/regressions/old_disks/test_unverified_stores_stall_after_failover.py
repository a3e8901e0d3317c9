"""A pool stops during a failover. Four replicas and the owner's nodes start again.

They must save a write. `--control` also starts the fifth replica.
"""

import pytest

from regressions.harness.disk_faults import delay_log_syncs
from regressions.harness.pool import Pool

from .support import ADDRESS, start_campaign, start_with_second_writer


# The restarted candidate does not campaign if it first learns that the other node keeps the group.
@pytest.mark.max_attempts(15)
def test_unverified_stores_stall_after_failover(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=2") as pool:
        candidate, former_writer, replicas = start_with_second_writer(pool)
        shard = pool.locate_key(ADDRESS)["shard"]
        pool.stop_nodes([former_writer, replicas[4]])
        delay_log_syncs(pool, replicas[3], 3)
        start_campaign(pool, candidate, shard, replicas[:3])
        pool.stop_node(candidate)
        pool.stop_nodes(pool.processes)
        pool.start_nodes([candidate, former_writer, *replicas[: 5 if is_control else 4]])
        result = pool.put_value(ADDRESS, "new", timeout="60s")
        assert result.returncode == 0, result.stderr
