"""A, B and C promise a term. A and B return from backups and save a write with the former writer. D promises afterwards.

`--control` restarts A and B with their own files.
"""

import signal
import time

import pytest

from regressions.harness.disk_faults import inject_fault
from regressions.harness.network_faults import heal_partitions, partition_nodes
from regressions.harness.pool import Pool

from .support import ADDRESS, create_backups, restore_backups, start_campaign, start_with_second_writer


# The restarted candidate does not campaign if it first learns that the other node keeps the group.
@pytest.mark.max_attempts(15)
def test_late_promise_completes_forgotten_term(is_control):
    with Pool("--labs=6", "--nodes-per-lab=2") as pool:
        candidate, writer, replicas = start_with_second_writer(pool)
        shard = pool.locate_key(ADDRESS)["shard"]
        restored, (promiser, late_promiser, holder) = replicas[:2], replicas[2:]
        time.sleep(2)
        pool.signal_nodes([writer, holder], signal.SIGSTOP)
        pool.stop_nodes(set(pool.processes) - {writer, *replicas})
        # No peer may remember a log position above that of a backup.
        for node in restored:
            partition_nodes(pool, [node], [other for other in pool.nodes if other not in (candidate, node)])
        partition_nodes(pool, [writer, holder], [candidate, promiser, late_promiser])
        create_backups(pool, restored)
        # D crashes before it has written its promise.
        tracer = inject_fault(pool, late_promiser, "disk", "pwrite64,pwritev,pwritev2", "delay_enter=900s")
        start_campaign(pool, candidate, shard, [*restored, promiser])
        time.sleep(0.4)
        pool.signal_nodes([candidate, promiser], signal.SIGSTOP)
        pool.signal_nodes([late_promiser], signal.SIGKILL)
        tracer.kill()
        pool.stop_nodes([*restored, late_promiser])
        restore_backups(pool, [] if is_control else restored)
        heal_partitions()
        partition_nodes(pool, [candidate, promiser], [writer, holder, *restored])
        pool.start_nodes([*restored, late_promiser])
        pool.signal_nodes([writer, holder], signal.SIGCONT)
        time.sleep(3)
        pool.signal_nodes([late_promiser], signal.SIGSTOP)
        partition_nodes(pool, [late_promiser], [writer, holder, *restored])
        result = pool.put_value(ADDRESS, "new")
        pool.stop_node(writer)
        pool.signal_nodes([candidate, promiser, late_promiser], signal.SIGCONT)
        time.sleep(4)
        heal_partitions()
        partition_nodes(pool, [candidate], restored)
        time.sleep(8)
        answers = [pool.get_value(ADDRESS, pool.create_client("lab-01"), "10s")]
        heal_partitions()
        pool.start_nodes(set(pool.nodes) - set(pool.processes))
        time.sleep(8)
        answers.append(pool.get_value(ADDRESS, pool.create_client("lab-01"), "15s"))
        assert result.returncode != 0 or (0, "old") not in answers, f"expected 'new' or a refusal, got {answers}"
