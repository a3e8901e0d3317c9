"""Four replicas promise a term, whose start only the candidate stores. Two of them then return from backups.

They must save no write in the former writer's term, which that start would replace. `--control` keeps their disks.
"""

import signal
import time

import pytest

from regressions.harness.disk_faults import hang_disk, inject_fault
from regressions.harness.network_faults import heal_partitions, partition_nodes
from regressions.harness.pool import Pool
from regressions.harness.support import MissedTriggerError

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
def test_old_disks_forget_promise(is_control):
    with Pool("--labs=6", "--nodes-per-lab=2") as pool:
        candidate, former_writer, replicas = start_with_second_writer(pool)
        shard, restored, promisers = pool.locate_key(ADDRESS)["shard"], replicas[:2], replicas[3:]
        # No peer may remember a log position above that of a backup.
        partition_nodes(pool, restored, [node for node in pool.nodes if node not in [candidate, *restored]])
        partition_nodes(pool, [former_writer, replicas[2]], [candidate, *promisers])
        create_backups(pool, restored)
        tracer = hang_disk(pool, restored[0])
        start_campaign(pool, candidate, shard, [restored[1], *promisers])
        # The intact promisers still confirm their promises, but crash before they have written the term start.
        time.sleep(2)
        tracers = [
            inject_fault(pool, node, "disk", "pwrite64,pwritev,pwritev2", "delay_enter=900s") for node in promisers
        ]
        tracer.kill()
        if not wait_for_term_start(pool, candidate):
            raise MissedTriggerError("a promiser's writes were blocked before its promise was durable")
        time.sleep(1)
        pool.signal_nodes([candidate, *promisers], signal.SIGKILL)
        for tracer in tracers:
            tracer.kill()
        pool.stop_nodes([candidate, *restored, *promisers])
        restore_backups(pool, [] if is_control else restored)
        heal_partitions()
        partition_nodes(pool, [former_writer, replicas[2]], promisers)
        pool.start_nodes([*restored, *promisers])
        is_saved = pool.put_value(ADDRESS, "new", timeout="20s").returncode == 0
        pool.stop_node(former_writer)
        heal_partitions()
        pool.start_node(candidate)
        pool.put_value(ADDRESS + "-2", "value", config=pool.create_client("lab-00"), timeout="20s")
        answer = pool.get_value(ADDRESS, pool.create_client("lab-01"), "20s")
        if answer[0] == 4:
            # If a delayed message has exposed the rollbacks, three replicas remain, and they need their last writer.
            pool.start_node(former_writer)
            answer = pool.get_value(ADDRESS, pool.create_client("lab-01"), "60s")
        expected = [(0, "new")] if is_saved else [(0, "new"), (0, "old")]
        assert answer in expected, f"expected one of {expected}, got {answer}"
