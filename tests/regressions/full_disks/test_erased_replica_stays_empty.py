"""A full replica erases its outdated copy, and the shard outgrows it before the transfer ends. A failover needs it.

`--control` writes nothing after the erasure.
"""

import signal

import pytest

from regressions.full_disks.test_replica_stays_full import DISK_LIMIT_BYTES, fill_replicas, put_values
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require_within, wait_until


@pytest.mark.xfail(reason="the current state no longer fits, and an empty replica signs no promise", strict=False)
def test_erased_replica_stays_empty(is_control):
    with Pool() as pool:
        owner, stopped_node, full_node = pool.nodes[0], pool.nodes[1], pool.nodes[-1]
        client = fill_replicas(pool, [full_node])
        pool.stop_node(full_node, signal.SIGTERM)
        pool.run_checked("rm", "--recursive", "--purge", "lab-00:raw/old", timeout="60s")
        put_values(client, "new", DISK_LIMIT_BYTES // 2)
        pool.start_node(full_node)
        require_within(lambda: "erasing an outdated" in pool.read_log(full_node), 60, "the erasure", 0.005)
        pool.stop_node(full_node, signal.SIGTERM)
        put_values(client, "more", 0 if is_control else DISK_LIMIT_BYTES * 3 // 4)
        pool.start_node(full_node)
        wait_until(pool.is_healthy, 15, 1)
        pool.stop_nodes([owner, stopped_node], signal.SIGTERM)
        pool.erase_disk(owner)
        pool.start_node(owner)
        result = pool.put_value("lab-00:raw/key", "value", timeout="30s")
        assert result.returncode == 0, (
            f"expected a saved put; got {describe_result(result)}. {full_node} logged {pool.read_log(full_node)[-900:]}"
        )
