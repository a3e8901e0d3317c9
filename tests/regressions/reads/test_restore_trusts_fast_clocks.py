"""Two labs' nodes and a client are an hour fast. Once their clocks are correct, the date of that write bounds nothing."""

import datetime
import os
import time

from regressions.harness.clock_faults import build_clock_environment, shift_clock
from regressions.harness.pool import Pool
from regressions.harness.support import require_within

ADDRESS = "lab-00:raw/key"


def test_restore_trusts_fast_clocks(is_control):
    offset_seconds = 0 if is_control else 3600
    with Pool(timeout="60s") as pool:
        for node in pool.nodes[:2]:
            shift_clock(pool, node, offset_seconds)
        pool.start_nodes(pool.nodes)
        pool.run_checked("namespace", "create", "raw")
        pool.save_value(ADDRESS, "v1")
        # Members can then attest that v1 is older than the time, so only the date of v2 decides.
        time.sleep(8)
        arguments = ["put", pool.write_file("value", b"v2"), ADDRESS]
        options = {"env": os.environ | build_clock_environment(offset_seconds), "config": pool.create_client("lab-00")}
        require_within(lambda: pool.start_command(*arguments, **options).wait() == 0, 120, "the put of v2", 1)
        restore_time = datetime.datetime.now(datetime.UTC).isoformat()
        pool.stop_nodes(pool.nodes[:2])
        pool.environments.clear()
        pool.start_nodes(pool.nodes[:2])
        pool.run_checked("get", ADDRESS)
        result = pool.run_command("restore", ADDRESS, "--before", restore_time)
        assert result.returncode == 0 or "cannot determine" in result.stderr, result
        assert pool.run_checked("get", ADDRESS).stdout == "v2", result
