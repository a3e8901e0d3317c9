"""While one replica is down, the other four get new disks, two at a time, and each copies the whole shard again.

All saved writes then exist on four running nodes of the shard. The stale replica returns. The low
`repair_bytes_per_second` stands for a shard whose copy takes several seconds. With --control that replica misses no write.
"""

import os
import signal
import time

import jesper

from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

VALUE_COUNT, VALUE_BYTES = 50, 300_000


def check_repair(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--limit", "repair_bytes_per_second=2000000") as pool:
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=20)
        client.create_namespace("data", shared=True)
        location = pool.locate_key("lab-00:data/000")
        stale_replica, *other_replicas = location["replicas"]
        pool.wait_until_replicated("lab-00:data/000")
        if not is_control:
            pool.stop_node(stale_replica, signal.SIGTERM)
        values = [os.urandom(VALUE_BYTES) for _ in range(VALUE_COUNT)]
        for index, value in enumerate(values):
            client.put(f"lab-00:data/{index:03}", value)
        time.sleep(3)
        if is_control:
            pool.stop_node(stale_replica, signal.SIGTERM)

        def has_all_values(node):
            log = b"".join(path.read_bytes() for path in (pool.get_node_directory(node) / "data").glob("*.segment"))
            return all(value[1000:1032] in log for value in values)

        for pair in (other_replicas[:2], other_replicas[2:]):
            for node in pair:
                pool.stop_node(node)
                pool.erase_disk(node)
            for node in pair:
                pool.start_node(node)
            if measure_wait(lambda: all(map(has_all_values, pair)), 50, 1) is None:
                raise RuntimeError(f"{pair} did not copy the shard")
            time.sleep(4)
        pool.start_node(stale_replica)
        is_sealed = lambda: any(
            entry["shard"] != location["shard"] for entry in pool.query_json("locate", "lab-00:data/000", lab="lab-01")
        )
        if measure_wait(is_sealed, 60) is None:
            return "expected a repaired shard; got no forced seal in 60 s"
        time.sleep(3)
        print("\n".join(problem[:200] for problem in pool.describe_problems() if "of lab-00" in problem))
        pool.run_checked("accept-loss")
        pool.run_checked("ls", "lab-00:data/", lab="lab-01")
        keys = {entry["key"] for entry in pool.query_json("ls", "lab-00:data/", lab="lab-01")}
        found_count = sum(f"{index:03}" in keys for index in range(VALUE_COUNT))
        if found_count == VALUE_COUNT:
            return None
        return f"expected {VALUE_COUNT} saved keys, which {other_replicas} all held; got {found_count} after the forced seal"


def test_stale_replica_overrides_complete_copies(is_control):
    violation = check_repair(is_control)
    assert not violation, violation
