"""No single wrong clock may block writes, and a writer's own clock decides nothing.

lab-00 has 20 nodes and the other five labs one each. The clock of the writer of lab-00's shard is an hour slow. A put
succeeds, the shard is idle for 85 s, and further puts follow. With --control the writer's clock is correct.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from regressions.harness.clock_faults import shift_clock
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait, wait_until

ADDRESS = "lab-00:data/key"
# The writer's gossip neighbours are random. About two of three pools have a writer with too few in other labs.
POOL_COUNT = 4


def check_puts(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--first-lab-nodes", 20) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        writer = pool.locate_key(ADDRESS)["writer"]
        pool.stop_node(writer)
        if not is_control:
            shift_clock(pool, writer, -3600)
        pool.start_node(writer)

        def is_saved_by_writer():
            return (
                pool.run_command("put", "-", ADDRESS, input_text="first").returncode == 0
                and pool.locate_key(ADDRESS)["writer"] == writer
            )

        time.sleep(3)
        if measure_wait(is_saved_by_writer, 30) is None:
            raise RuntimeError(f"{writer} saved no put within 30 s of its restart")
        time.sleep(85)
        results = []

        def put_value():
            results.append(pool.run_command("put", "-", ADDRESS, input_text="second"))
            return results[-1].returncode == 0

        wait_until(put_value, 30, interval_seconds=2)
        print(f"writer: {writer}; status: {pool.describe_problems()}")
        if results[0].returncode == 0:
            return None
        if "clock" not in results[0].stderr:
            raise RuntimeError(f"the put failed for another reason: {results[0].stderr}")
        failure_count = sum(result.returncode != 0 for result in results)
        return f"expected a saved put; got {failure_count} refusals in {len(results)} puts, by the writer {writer}: {results[0].stderr.strip()}"


def check_pools(is_control):
    with ThreadPoolExecutor(POOL_COUNT) as executor:
        failures = [failure for failure in executor.map(lambda _: check_puts(is_control), range(POOL_COUNT)) if failure]
    return f"{len(failures)} of {POOL_COUNT} pools: {failures[0]}" if failures else None


def test_idle_writer_trusts_own_clock(is_control):
    violation = check_pools(is_control)
    assert not violation, violation
