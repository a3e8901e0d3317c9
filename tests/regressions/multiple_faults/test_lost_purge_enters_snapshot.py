"""A snapshot must not list a version whose purge is lost, but whose chunks are purged.

The control keeps the two surviving replicas up, so the possible loss loses no write.
"""

import contextlib
import os
import tempfile
import time
from pathlib import Path

from regressions.harness.network_faults import enable_firewall, partition_nodes
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, MissedTriggerError, describe_result, require_within, wait_until

ADDRESSES = [f"lab-00:raw/{index:02}" for index in range(20)]
CHUNK_ADDRESS = "lab-00:_chunks/0"
# The owner's second node causes exactly one division of its group, and no other lab can balance replicas.
LAYOUT = ["--labs=16", "--nodes-per-lab=1", "--first-lab-nodes=2", "--limit=split_record_count=8"]


def test_lost_purge_enters_snapshot(is_control):
    with lose_purge(is_control) as (run_with_new_client, address):
        result = run_with_new_client("snapshot", "create", "first")
        assert result.returncode == (0 if is_control else 6), describe_result(result)
        result = run_with_new_client("get", address)
        assert result.returncode == (3 if is_control else 6), describe_result(result)


def test_sync_skips_value_after_lost_purge(is_control):
    source = Path(tempfile.mkdtemp())
    with lose_purge(is_control, source=source) as (run_with_new_client, address):
        assert run_with_new_client("sync", source, "lab-00:raw").returncode == 0
        result = run_with_new_client("get", address)
        assert result.returncode == 0, describe_result(result)


def test_lagging_replica_hides_purged_chunks(is_control):
    with lose_purge(is_control, has_lagging_chunk_replica=True) as (run_with_new_client, _):
        # Each client selects its own replica for reads without a quorum.
        for index in range(30):
            result = run_with_new_client("snapshot", "create", index)
            assert result.returncode == (0 if is_control else 6), describe_result(result)


@contextlib.contextmanager
def lose_purge(is_control, has_lagging_chunk_replica=False, source=None):
    """With a `source` directory, `sync` uploads the value from there."""
    with Pool(*LAYOUT, is_text=False) as pool:
        enable_firewall(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        for address in ADDRESSES:
            pool.run_checked("put", "-", address, input_bytes=b"1")
        wait_until(lambda: find_separate_address(pool), 60)
        time.sleep(3)
        if not (address := find_separate_address(pool)):
            raise MissedTriggerError("every shard shares a replica with that of the chunks")
        if source:
            (source / address.rpartition("/")[2]).write_bytes(os.urandom(MIB))
            pool.run_checked("sync", source, "lab-00:raw")
        else:
            pool.run_checked("put", "-", address, input_bytes=os.urandom(MIB))
        # A split separates the chunks from a snapshot's upload marker, whose watermark excludes lagging replicas.
        for index in range(10 * has_lagging_chunk_replica):
            pool.run_checked("namespace", "create", f"namespace-{index}")
        time.sleep(3)
        pool.wait_until_healthy()
        replicas = pool.locate_key(address)["replicas"]
        survivors, lost_nodes = replicas[:2], replicas[2:]
        if has_lagging_chunk_replica:
            lagging_node = pool.locate_key(CHUNK_ADDRESS)["replicas"][0]
            partition_nodes(pool, [lagging_node], [node for node in pool.nodes if node != lagging_node])
        if not is_control:
            pool.stop_nodes(survivors)
        pool.run_checked("rm", "--purge", address)
        time.sleep(3 * is_control)
        if pool.locate_key(address)["replicas"] != replicas or not is_separate_from_chunks(pool, address):
            raise MissedTriggerError("a shard has moved since the address was selected")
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
        yield run_with_new_client, address


def is_separate_from_chunks(pool, address):
    return set(pool.locate_key(address)["replicas"]).isdisjoint(pool.locate_key(CHUNK_ADDRESS)["replicas"])


def find_separate_address(pool):
    return next((address for address in ADDRESSES if is_separate_from_chunks(pool, address)), None)
