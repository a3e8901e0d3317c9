"""Two replicas answer 6 s late, and the writer is killed. Reads may be refused, but no disk was restored and no write was
lost, so no error may say that the replicas lack writes.

With `--control` the writer stays up.
"""

import random
import time

import pytest

from regressions.harness.host_pool import HostPool, start_with_namespace
from regressions.harness.load import Load
from regressions.harness.support import wait_until


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a stalled failover is reported like a rollback", strict=False)
def test_stalled_failover_suggests_backups(is_control):
    with HostPool(3) as pool:
        location = start_with_namespace(pool)
        create_address = lambda: f"lab-00:raw/{random.randrange(5)}"
        for node in location["replicas"][2:]:
            pool.set_delay(node, 0.08)
        loads = [
            Load(pool, 60, create_address),
            *(Load(pool, 20, create_address, lab=lab, is_read=True) for lab in ["lab-00", "lab-01"]),
        ]
        time.sleep(3)
        for step in range(1, 31):
            for node in location["replicas"][:2]:
                pool.set_delay(node, 6 * step / 30)
            time.sleep(0.3)
        time.sleep(2)
        if not is_control:
            pool.stop_node(location["writer"])
        list_false_advice = lambda: [
            result for load in loads for result in list(load.results) if "replicas lack writes" in result.advice
        ]
        wait_until(list_false_advice, 60, 1)
        assert not (results := list_false_advice()), (
            f"expected no claim of lost writes; got {results[0].error!r}, with the next step {results[0].advice!r}"
        )
