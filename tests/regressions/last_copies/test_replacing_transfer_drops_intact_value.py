"""Two replicas remain. LAGGING missed a failover and a split, and holds intact old values that are corrupt on CURRENT.

The repair must keep those values. `--control` corrupts only later values.
"""

import json
import os
import shutil
import signal
import time

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import require, require_within, wait_until

CURRENT, LAGGING = "lab4.n0", "lab5.n0"
DESTROYED_NODES = [f"lab{index}.n0" for index in range(1, 4)]
OLD_VALUES = {f"data/{index % 6}-old{index}": os.urandom(10_000).hex() for index in range(18)}
LATER_VALUES = {f"data/{index}-later": os.urandom(10_000).hex() for index in range(6)}
DAMAGE_BYTES = 3 * 4096


def get_shard(pool):
    return json.loads(pool.run_client("lab0", "--json", "locate", "lab0:data/0-old", should_check=True).stdout)["shard"]


def corrupt_values(pool, values):
    with open(max(pool.get_data_directory(CURRENT).glob("*.segment")), "r+b") as file:
        contents = file.read()
        for value in values:
            os.pwrite(file.fileno(), b"X" * DAMAGE_BYTES, contents.index(value.encode()) + 100)


def test_replacing_transfer_drops_intact_value(is_control):
    with FoundedPool() as pool:
        pool.found_pool(6, 1, "--limit", "split_record_count=22")
        pool.run_client("lab0", "namespace", "create", "data", "--shared", should_check=True)
        for key, value in OLD_VALUES.items():
            pool.put_value("lab0", key, value, should_check=True)
        time.sleep(12)
        pool.put_value("lab0", "data/tail", "tail", should_check=True)
        time.sleep(1)
        pool.stop_node(LAGGING, signal.SIGKILL)
        contents = max(pool.get_data_directory(LAGGING).glob("*.segment")).read_bytes()
        require(all(value.encode() in contents for value in OLD_VALUES.values()), "LAGGING lacks an old value")
        first_shard = get_shard(pool)
        pool.stop_node("lab0.n0")
        pool.start_node("lab0.n0")
        for key, value in LATER_VALUES.items():
            pool.put_value("lab0", key, value, should_check=True)
        require_within(lambda: get_shard(pool) != first_shard, 30, "the split")
        time.sleep(2)
        pool.stop_nodes(DESTROYED_NODES)
        corrupt_values(pool, [] if is_control else OLD_VALUES.values())
        corrupt_values(pool, LATER_VALUES.values())
        for node in DESTROYED_NODES:
            pool.erase_disk(node)
        pool.start_nodes([*DESTROYED_NODES, LAGGING])

        def is_readable_after_acceptance():
            shutil.rmtree(pool.directory / "lab0" / "state", ignore_errors=True)
            pool.run_client("lab0", "--timeout", "3s", "accept-loss")
            return pool.run_client("lab0", "--timeout", "3s", "ls", "lab0:data/").returncode == 0

        def list_lost_keys():
            results = {key: pool.run_client("lab0", "--timeout", "1s", "get", f"lab0:{key}") for key in OLD_VALUES}
            return {key: result.returncode for key, result in results.items() if result.stdout != OLD_VALUES[key]}

        assert wait_until(is_readable_after_acceptance, 120, 1), "expected a readable range"
        assert wait_until(lambda: not list_lost_keys(), 180, 1), (
            f"expected the old values that {LAGGING} held intact, got the exit codes {list_lost_keys()}"
        )
