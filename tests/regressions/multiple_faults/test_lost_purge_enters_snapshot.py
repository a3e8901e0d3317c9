"""A snapshot must not list a version whose purge is lost, but whose chunks are purged.

The control keeps the two surviving replicas up, so the possible loss loses no write.
"""

import itertools
import os
import time

from regressions.harness.pool import Pool
from regressions.harness.support import MIB, MissedTriggerError, describe_result, require_within

ADDRESSES = [f"lab-00:raw/{index:02}" for index in range(20)]


def test_lost_purge_enters_snapshot(is_control):
    with Pool("--labs", 7, "--nodes-per-lab", 4, "--limit", "split_record_count=8", is_text=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        for address in ADDRESSES:
            pool.run_checked("put", "-", address, input_bytes=b"1")
        time.sleep(8)
        pool.wait_until_healthy()
        address, survivors, lost_nodes = select_replicas(pool)
        pool.run_checked("put", "-", address, input_bytes=os.urandom(MIB))
        time.sleep(3)
        if not is_control:
            pool.stop_nodes(survivors)
        pool.run_checked("rm", "--purge", address)
        time.sleep(3 * is_control)
        pool.stop_nodes(lost_nodes)
        for node in lost_nodes:
            pool.erase_disk(node)
        pool.start_nodes([node for node in pool.nodes if node not in pool.processes])
        require_within(lambda: pool.list_problems("possible_loss"), 120, "the possible loss")

        def run_with_new_client(*arguments):
            return pool.run_command(*arguments, config=pool.create_client("lab-00"))

        def accept_loss():
            result = run_with_new_client("accept-loss")
            return result.returncode == 0 and not result.stderr

        require_within(accept_loss, 120, "the acceptance")
        result = run_with_new_client("snapshot", "create", "first")
        assert result.returncode == (0 if is_control else 6), describe_result(result)
        result = run_with_new_client("get", address)
        assert result.returncode == (3 if is_control else 6), describe_result(result)


def select_replicas(pool):
    """Returns an address, two of its replicas, and the other three, of which at most one holds the chunks."""
    chunk_replicas = set(pool.locate_key("lab-00:_chunks/0")["replicas"])
    for address in ADDRESSES:
        replicas = set(pool.locate_key(address)["replicas"])
        for lost_nodes in itertools.combinations(replicas, 3):
            if len(chunk_replicas.intersection(lost_nodes)) <= 1:
                return address, list(replicas.difference(lost_nodes)), list(lost_nodes)
    raise MissedTriggerError("every shard shares four replicas with that of the chunks")
