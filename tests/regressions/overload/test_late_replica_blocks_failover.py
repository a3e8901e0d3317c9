"""One replica is down, and another answers 6 s late. The writer is then killed. Four replicas and two nodes of the owner
are up, so a term must start: it needs three round trips to the late replica, about 18 s.

With `--control` that replica answers 3 s late.
"""

import collections
import re
import time

import pytest

from regressions.harness.host_pool import HostPool, start_with_namespace
from regressions.harness.load import Load
from regressions.harness.support import measure_wait

FAILOVER_TIMEOUT_SECONDS = 100


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="the timeouts of a campaign do not follow round trips", strict=False)
def test_late_replica_blocks_failover(is_control):
    with HostPool(3) as pool:
        location = start_with_namespace(pool)
        late_replica, dead_replica = location["replicas"][:2]
        load = Load(pool, 10)
        time.sleep(3)
        # The delay grows gradually, as in a queue that fills, so that TCP keeps its connections.
        for step in range(1, 41):
            pool.set_delay(late_replica, (3 if is_control else 6) * step / 40)
            time.sleep(0.4)
        pool.stop_node(dead_replica)
        time.sleep(1)
        pool.stop_node(location["writer"])
        start = time.monotonic()
        seconds = measure_wait(
            lambda: any(not result.error for result in load.list_results(start, time.monotonic())),
            FAILOVER_TIMEOUT_SECONDS,
        )
        errors = load.list_errors(start, time.monotonic())
        pool.set_delay(late_replica, 0)
        load.end_load()
        print(
            f"first saved put after {seconds} s; terms:",
            [re.findall(r" term=(\d+)", pool.read_log(node)) for node in pool.list_lab_nodes("lab-00")],
        )
        assert seconds is not None, (
            f"expected a failover with four replicas up; got none in {FAILOVER_TIMEOUT_SECONDS} s: "
            f"{collections.Counter(errors).most_common(1)}"
        )
