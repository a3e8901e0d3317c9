"""An active writer is paused once for 0.6 s, which is below every failover timeout, and then runs normally. Its machine
has not been slow for 2 s, so it must stay the writer.

With `--control` there is no pause.
"""

import time

import pytest

from regressions.harness.host_pool import HostPool, start_with_namespace
from regressions.harness.load import Load
from regressions.harness.support import measure_wait, require


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="one pause counts as a slow machine", strict=False)
def test_single_pause_moves_writer(is_control):
    with HostPool(3) as pool:
        writer = start_with_namespace(pool)["writer"]
        load = Load(pool, 50)
        time.sleep(10)
        count_terms = lambda: pool.sum_metric("started_terms_total", pool.list_lab_nodes("lab-00"))
        require((count_terms() == 1), "the writer has changed before the pause")
        pool.pause_nodes([] if is_control else [writer], 0.6)
        resumed_at = time.monotonic()
        seconds = measure_wait(lambda: count_terms() > 1, 10, 0.1)
        load.end_load()
        assert seconds is None, (
            f"expected no new term; got one {seconds} s after the pause had ended, although the put p50 since then was "
            f"{load.get_latency_ms(resumed_at, resumed_at + seconds, 0.5)} ms; "
            f"voluntary moves: {pool.count_log_lines('this machine is slow')}"
        )
