"""A replica crashes 3 s after it stored saved writes, and misses a failover and a split. The other four then lose their disks.

In the control, the replica crashes 15 s after those writes.
"""

import json
import shutil
import signal
import time

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import HarnessError, measure_wait

SURVIVOR = "lab5.n0"
DESTROYED_NODES = [f"lab{index}.n0" for index in range(1, 5)]
VALUES = {f"data/saved{index}": f"value {index} on the surviving replica" for index in range(3)}


def get_shard(pool):
    return json.loads(pool.run_client("lab0", "--json", "locate", "lab0:data/old", should_check=True).stdout)["shard"]


def count_stored_values(directory):
    contents = b"".join(path.read_bytes() for path in directory.rglob("*") if path.is_file())
    return sum(value.encode() in contents for value in VALUES.values())


def check_pool(pool, is_control):
    pool.found_pool(6, 1, "--limit", "split_record_count=10")
    pool.run_client("lab0", "namespace", "create", "data", "--shared", should_check=True)
    pool.put_value("lab0", "data/old", "old", should_check=True)
    time.sleep(12)
    for key, value in VALUES.items():
        pool.put_value("lab0", key, value, should_check=True)
    time.sleep(15 if is_control else 3)
    pool.stop_node(SURVIVOR, signal.SIGKILL)
    data_directory = pool.get_node_directory(SURVIVOR) / "data"
    if count_stored_values(data_directory) != len(VALUES):
        raise HarnessError("the surviving replica does not hold the values")

    first_shard = get_shard(pool)
    pool.stop_node("lab0.n0")
    pool.start_node("lab0.n0")
    for index in range(8):
        pool.put_value("lab0", f"data/later{index}", "later", should_check=True)
    if measure_wait(lambda: get_shard(pool) != first_shard, 30) is None:
        raise HarnessError("the shard did not split")
    for node in DESTROYED_NODES:
        pool.stop_node(node, signal.SIGKILL)
        pool.erase_disk(node)
    for node in [*DESTROYED_NODES, SURVIVOR]:
        pool.start_node(node)

    def is_readable_after_acceptance():
        shutil.rmtree(pool.directory / "lab0" / "state", ignore_errors=True)
        pool.run_client("lab0", "--timeout", "3s", "accept-loss")
        return pool.run_client("lab0", "--timeout", "3s", "ls", "lab0:data/").returncode == 0

    if measure_wait(is_readable_after_acceptance, 90, 1) is None:
        raise HarnessError("the range is not readable after 90 s")
    if pool.run_client("lab0", "get", "lab0:data/old").stdout != "old":
        raise HarnessError("the repair did not continue from the surviving replica")
    lost_keys = [key for key, value in VALUES.items() if pool.run_client("lab0", "get", f"lab0:{key}").stdout != value]
    quarantined_count = count_stored_values(data_directory / "quarantine")
    print(f"lost: {lost_keys}; values in the quarantine of {SURVIVOR}: {quarantined_count}")
    return (
        f"expected the repair to keep the saved writes that {SURVIVOR} held; lost {len(lost_keys)} of {len(VALUES)}"
        if lost_keys
        else None
    )


def test_survivor_discards_saved_writes(is_control):
    with FoundedPool() as pool:
        violation = check_pool(pool, is_control)
    assert not violation, violation
