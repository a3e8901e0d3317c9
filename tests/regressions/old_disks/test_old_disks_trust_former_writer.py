"""Two of a write's three replicas return from backups that predate a failover, while its other holders are down.

The former writer has promised the new term, and holds none of its commits. It must not count as a verified member.
`--control` keeps the two disks.
"""

import pytest

from regressions.harness.network_faults import heal_partitions, partition_nodes
from regressions.harness.pool import Pool

from .support import (
    ADDRESS,
    create_backups,
    restore_backups,
    start_campaign,
    start_with_second_writer,
    wait_for_term_start,
)


# The restarted candidate does not campaign if it first learns that the other node keeps the group.
@pytest.mark.max_attempts(15)
def test_old_disks_trust_former_writer(is_control):
    with Pool("--labs=6", "--nodes-per-lab=2") as pool:
        writer, former_writer, replicas = start_with_second_writer(pool)
        shard, restored = pool.locate_key(ADDRESS)["shard"], replicas[:2]
        # No peer may remember a log position above that of a backup.
        pool.stop_nodes(set(pool.processes) - {former_writer, *replicas[:4]})
        partition_nodes(pool, [former_writer, replicas[3]], replicas[:3])
        create_backups(pool, restored)
        start_campaign(pool, writer, shard, [former_writer, replicas[3]])
        assert wait_for_term_start(pool, writer), "four replicas started no term"
        pool.stop_nodes([former_writer, replicas[3]])
        pool.save_value(ADDRESS, "new", timeout="60s")
        pool.stop_nodes(pool.processes)
        restore_backups(pool, [] if is_control else restored)
        heal_partitions()
        pool.start_nodes([former_writer, *restored, *replicas[3:]])
        answer = pool.get_value(ADDRESS, pool.create_client("lab-00"), "15s")
        assert answer != (0, "old"), f"expected 'new' or a refusal, got {answer}"
