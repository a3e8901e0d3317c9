"""A full replica that is behind must vote in reads and apply purges."""

import os
import signal
import time

import jesper
import pytest

from regressions.harness.disk_faults import count_occurrences, fill_file_system, mount_tmpfs, set_disk_limit
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, describe_result, require_within, wait_until

MARKER = b"PURGED-VALUE-MARKER"
DISK_LIMIT_BYTES = 40_000_000
VALUE_BYTES = 500_000


def start_pool(pool):
    pool.start_all()
    client = jesper.Client(str(pool.get_config()), timeout=60)
    client.create_namespace("raw", shared=True)
    return client


def fill_replicas(pool, nodes):
    """Starts the pool, and saves more values than `nodes` can hold. Returns the client."""
    for node in nodes:
        set_disk_limit(pool, node, DISK_LIMIT_BYTES)
    client = start_pool(pool)
    for index in range(110):
        client.put(f"lab-00:raw/old/{index}", MARKER + os.urandom(VALUE_BYTES))
    require_within(lambda: len(pool.list_problems("disk_full")) == len(nodes), 60, f"full disks on {nodes}", 1)
    return client


def put_values(client, prefix, byte_count):
    for index in range(byte_count // VALUE_BYTES):
        client.put(f"lab-00:raw/{prefix}/{index}", os.urandom(VALUE_BYTES))


def check_purge(pool, node):
    assert wait_until(lambda: count_occurrences(pool, node, MARKER) == 0, 45, 3), (
        f"expected no purged value on {node}, got {count_occurrences(pool, node, MARKER)}"
    )


def check_missed_purge(full_node_count, new_bytes):
    """Full replicas are down during a purge, and during writes of `new_bytes`."""
    with Pool() as pool:
        nodes = pool.nodes[-full_node_count:]
        client = fill_replicas(pool, nodes)
        pool.stop_nodes(nodes, signal.SIGTERM)
        pool.run_checked("rm", "--recursive", "--purge", "lab-00:raw/old", timeout="60s")
        put_values(client, "new", new_bytes)
        pool.start_nodes(nodes)
        for node in nodes:
            check_purge(pool, node)
        assert wait_until(lambda: not pool.list_problems("disk_full"), 60, 1), "expected no full disk"
        pool.stop_nodes(pool.nodes[1:3], signal.SIGTERM)
        client.put("lab-00:raw/key", b"value")


def test_full_replica_misses_purge(is_control):
    """The new values take half of the replica's limit. `--control` writes nothing new."""
    check_missed_purge(1, 0 if is_control else DISK_LIMIT_BYTES // 2)


@pytest.mark.xfail(reason="open bug that depends on timing", strict=False)
def test_two_full_replicas_miss_purge(is_control):
    """Neither erases its copy, because only three others hold the new state. `--control` writes nothing new."""
    check_missed_purge(2, 0 if is_control else DISK_LIMIT_BYTES // 2)


@pytest.mark.xfail(reason="open bug that depends on timing", strict=False)
def test_full_replica_misses_purge_of_growing_shard(is_control):
    """The new values exceed the replica's limit. `--control` writes nothing new."""
    check_missed_purge(1, 0 if is_control else DISK_LIMIT_BYTES * 5 // 4)


@pytest.mark.xfail(reason="open bug that depends on timing", strict=False)
def test_purge_frees_nothing_on_filled_file_system(is_control):
    """Another program takes the space for tombstones, which exceed the reserve. `--control` leaves that space free."""
    with Pool("--labs=6", "--nodes-per-lab=1", "--limit=split_updates_per_second=1000000") as pool:
        node = pool.nodes[-1]
        mount_tmpfs(pool, node, 300 * MIB)
        client = start_pool(pool)
        for batch_index in range(12):
            client.put_many([(f"lab-00:raw/old/{batch_index}/{index:0900}", MARKER) for index in range(1000)])
        require_within(lambda: count_occurrences(pool, node, MARKER) >= 12_000, 60, f"the copy on {node}", 1)
        if not is_control:
            fill_file_system(pool, node, is_root=True)
        pool.run_checked("rm", "--recursive", "--purge", "lab-00:raw/old", timeout="60s")
        check_purge(pool, node)


def test_erased_replica_blocks_failover(is_control):
    """The shard outgrows a full replica that missed a purge. It must keep its copy, and so sign a promise later.

    `--control` omits the purge.
    """
    with Pool() as pool:
        owner, stopped_node, full_node = pool.nodes[0], pool.nodes[1], pool.nodes[-1]
        client = fill_replicas(pool, [full_node])
        pool.signal_nodes([full_node], signal.SIGSTOP)
        # Exceeds the connections' timeout, so the replica does not find the purge in a socket buffer.
        time.sleep(15)
        if not is_control:
            pool.run_checked("rm", "--recursive", "--purge", "lab-00:raw/old", timeout="60s")
        put_values(client, "new", DISK_LIMIT_BYTES // 2)
        # No erasure is permitted while this node is down, however slow the writes are.
        pool.stop_node(stopped_node, signal.SIGTERM)
        pool.signal_nodes([full_node], signal.SIGCONT)
        time.sleep(7)
        put_values(client, "more", DISK_LIMIT_BYTES * 5 // 8)
        pool.start_node(stopped_node)
        has_erased = wait_until(lambda: "erasing an outdated" in pool.read_log(full_node), 25, 1)
        assert not has_erased, f"expected {full_node} to keep its copy, because the current state exceeds its limit"
        check_failover(pool, owner, stopped_node)


def test_other_shard_takes_erased_space(is_control):
    """A full replica erases its copy, and another lab's shard takes the space. `--control` omits that lab's writes."""
    with Pool() as pool:
        owner, stopped_node, full_node = pool.nodes[0], pool.nodes[1], pool.nodes[-1]
        client = fill_replicas(pool, [full_node])
        other_client = jesper.Client(str(pool.get_config("lab-03")), timeout=60)
        other_client.create_namespace("raw", shared=True)
        for index in range(0 if is_control else 30):
            other_client.put(f"lab-03:raw/{index}", os.urandom(VALUE_BYTES))
        pool.signal_nodes([full_node], signal.SIGSTOP)
        time.sleep(15)
        pool.run_checked("rm", "--recursive", "--purge", "lab-00:raw/old", timeout="60s")
        put_values(client, "new", 32_000_000)
        pool.signal_nodes([full_node], signal.SIGCONT)
        wait_until(lambda: "erasing an outdated" in pool.read_log(full_node), 25, 1)
        time.sleep(20)
        check_failover(pool, owner, stopped_node)


def check_failover(pool, owner, stopped_node):
    pool.stop_nodes([owner, stopped_node], signal.SIGTERM)
    pool.erase_disk(owner)
    pool.start_node(owner)
    result = pool.put_value("lab-00:raw/key", "value", timeout="60s")
    assert result.returncode == 0, f"expected a saved put, got {describe_result(result)}"


@pytest.mark.xfail(reason="open bug that depends on timing", strict=False)
def test_full_survivor_blocks_repair(is_control):
    """Two replicas lose their disks while a third is full and behind. `--control` sets no disk limit."""
    with Pool() as pool:
        fill_replicas(pool, [] if is_control else pool.nodes[-1:])
        lost_nodes = pool.nodes[1:3]
        pool.stop_nodes(lost_nodes)
        for node in lost_nodes:
            pool.erase_disk(node)
        pool.start_nodes(lost_nodes)
        result = pool.put_value("lab-00:raw/key", "value", timeout="60s")
        assert result.returncode == 0, f"expected a saved put, got {describe_result(result)}"


def test_unverified_full_replica_never_votes(is_control):
    """Two full replicas restart, and the owner stops. `--control` leaves them running."""
    with Pool() as pool:
        owner, full_nodes = pool.nodes[0], pool.nodes[-2:]
        fill_replicas(pool, full_nodes).put("lab-00:raw/key", b"value")
        if not is_control:
            pool.stop_nodes(full_nodes, signal.SIGTERM)
            pool.start_nodes(full_nodes)
        pool.stop_node(owner, signal.SIGTERM)
        answer = pool.get_value("lab-00:raw/key", pool.create_client("lab-01"), "45s")
        assert answer == (0, "value"), f"expected the value from five running replicas, got {answer}"


def test_purge_after_reboot_of_full_replicas(is_control):
    """All nodes restart while two replicas are full. `--control` leaves them running."""
    with Pool() as pool:
        full_nodes = pool.nodes[-2:]
        fill_replicas(pool, full_nodes)
        if not is_control:
            pool.stop_nodes(pool.nodes, signal.SIGTERM)
            pool.start_nodes(pool.nodes)
        pool.run_checked("rm", "--recursive", "--purge", "lab-00:raw/old", timeout="60s")
        for node in full_nodes:
            check_purge(pool, node)
