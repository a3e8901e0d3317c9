"""Every read of one compacted segment fails with EIO on one node. `--control` injects no error."""

import re
import subprocess
import time
from pathlib import Path

import pytest

from regressions.harness.clock_faults import build_clock_environment
from regressions.harness.disk_faults import count_occurrences, pause_process
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require_within, wait_until

ADDRESS = "lab-00:data/key"
# A replica settles its tail within 10 s.
SETTLE_SECONDS = 11
SHORT_GRACE_LAYOUT = ["--labs=6", "--nodes-per-lab=1", "--limit=repair_grace_ms=15s"]


def inject_read_errors(pool, node, path):
    process_id = pool.processes[node].pid
    options = ["-e", "trace=pread64,preadv2", "-e", "inject=pread64,preadv2:error=EIO", "-o", "/dev/null", "-P", path]
    pool.clients.append(subprocess.Popen(["strace", "-qq", "-f", *options, "-p", str(process_id)]))

    def is_attached():
        paths = Path(f"/proc/{process_id}/task").glob("*/status")
        return all("TracerPid:\t0\n" not in path.read_text() for path in paths)

    require_within(is_attached, 60, f"strace to attach to {node}")


def start_with_unreadable_file(pool, node, is_control):
    """Returns the node with the unreadable file: `node`, or the writer if that is None."""
    pool.start_all()
    pool.run_checked("namespace", "create", "data", "--shared")
    for address in [ADDRESS, *(f"lab-00:data/other-{index}" for index in range(31))]:
        pool.save_value(address, "first")
    node = node or pool.locate_key(ADDRESS)["writer"]
    # The purge starts a compaction.
    directory = pool.get_data_directory(node)
    segment = min(directory.glob("*.segment"))
    pool.run_checked("rm", "--purge", "lab-00:data/other-30")
    require_within(lambda: any(directory.glob("*.packed")) and not segment.exists(), 60, "a compaction")
    if not is_control:
        inject_read_errors(pool, node, min(directory.glob("*.packed")))
    return node


def check_put(pool, address):
    put_value = lambda: pool.put_value(address, "last", timeout="10s")
    assert wait_until(lambda: put_value().returncode == 0, 30), (
        f"expected a saved put; got {describe_result(put_value())} and {pool.describe_problems()}"
    )


def test_unreadable_file_blocks_only_writer(is_control):
    with Pool(timeout="60s") as pool:
        start_with_unreadable_file(pool, pool.nodes[0], is_control)
        check_put(pool, ADDRESS)


def test_unreadable_file_stalls_replica(is_control):
    """The replica must apply an overwrite, because a put of a new key needs it once two other replicas are down."""
    with Pool(timeout="60s") as pool:
        start_with_unreadable_file(pool, pool.nodes[1], is_control)
        pool.save_value(ADDRESS, "second")
        pool.stop_nodes(pool.nodes[2:4])
        check_put(pool, "lab-00:data/new")


def test_takeover_leaves_no_writer(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=2", timeout="60s") as pool:
        writer = start_with_unreadable_file(pool, None, is_control)
        pool.save_value(ADDRESS, "second")
        pool.stop_nodes(set(pool.list_lab_nodes("lab-00")) - {writer})
        check_put(pool, "lab-00:data/new")


def test_unreadable_file_blocks_deletion(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=2", timeout="60s") as pool:
        start_with_unreadable_file(pool, None, is_control)
        delete_key = lambda: pool.run_command("rm", ADDRESS, timeout="10s")
        assert wait_until(lambda: delete_key().returncode == 0, 30), describe_result(delete_key())


def test_unreadable_file_blocks_state_transfer(is_control):
    """The paused replica misses many overwrites, and the other members have settled them when it resumes."""
    with Pool(timeout="60s") as pool:
        node = start_with_unreadable_file(pool, pool.nodes[1], is_control)
        with pause_process(pool.processes[node]):
            for index in range(20):
                pool.save_value(f"lab-00:data/other-{index}", "second")
            time.sleep(SETTLE_SECONDS)
        pool.stop_nodes(pool.nodes[2:4])
        check_put(pool, "lab-00:data/new")


def test_status_reports_unreadable_file(is_control):
    with Pool(timeout="60s") as pool:
        node = start_with_unreadable_file(pool, pool.nodes[1], is_control)
        pool.save_value(ADDRESS, "second")
        pattern = re.compile(rf"disk_read_errors: .*{re.escape(node)}.* has had \d+ disk read errors")
        is_reported = wait_until(lambda: any(map(pattern.match, pool.describe_problems())), 10 if is_control else 60)
        assert bool(is_reported) != is_control, pool.describe_problems()


def test_unreadable_file_blocks_compactions(is_control):
    """The purged value is in a readable segment, whose compaction merges its small, unreadable neighbour."""
    address, value = "lab-00:data/new", "the purged value"
    with Pool(timeout="60s") as pool:
        node = start_with_unreadable_file(pool, pool.nodes[1], is_control)
        pool.save_value(address, value)
        require_within(lambda: count_occurrences(pool, node, value.encode()), 60, f"the value to reach {node}")
        pool.run_checked("rm", "--purge", address)
        assert wait_until(lambda: not count_occurrences(pool, node, value.encode()), 60), f"{node} keeps the value"


def test_unreadable_file_blocks_retry_search(is_control):
    """A request id from a slow clock predates the key's versions, so the lab's only node searches them as for a retry."""
    with Pool(timeout="60s") as pool:
        start_with_unreadable_file(pool, pool.nodes[0], is_control)
        command, environment = pool.build_command("put", "-", ADDRESS), build_clock_environment(-240)
        # The first put cannot read the latest version, and the second cannot read an earlier one.
        for value in ["second", "third"]:
            result = subprocess.run(command, env=environment, input=value, capture_output=True, text=True)
            assert result.returncode == 0, f"expected a saved put of {value!r}; got {describe_result(result)}"
        assert pool.get_value(ADDRESS, None, "60s") == (0, "third")
        assert len(pool.query_checked("history", ADDRESS)) == 3


def wait_for_replacement(pool, node):
    """Starts `node` again once it stops, as its systemd unit does, and waits until it has erased its old store."""
    assert wait_until(lambda: pool.processes[node].poll() is not None, 120), f"{node} keeps its damaged store"
    pool.start_node(node)
    quarantine = pool.get_data_directory(node) / "quarantine"
    assert wait_until(lambda: (quarantine / "1").exists() and not any(quarantine.glob("*/*")), 120), (
        f"{node} keeps its quarantine: {pool.describe_problems()}"
    )


def test_unreadable_file_keeps_its_purged_value(is_control):
    with Pool(*SHORT_GRACE_LAYOUT, timeout="60s") as pool:
        node = start_with_unreadable_file(pool, pool.nodes[1], is_control)
        initial_count = count_occurrences(pool, node, b"first")
        pool.run_checked("rm", "--purge", ADDRESS)
        if not is_control:
            wait_for_replacement(pool, node)
        assert wait_until(lambda: count_occurrences(pool, node, b"first") == initial_count - 1, 30), (
            f"expected {node} to keep all values but the purged one"
        )


def check_expiry(pool):
    """Retention expires the first version of the key, after which a put of a new key must succeed."""
    pool.run_checked("namespace", "retention", "data", "5s")

    def is_expired():
        pool.run_command("gc", timeout="5s")
        return any(row.get("state") == "purged" for row in pool.query_json("history", ADDRESS, timeout="5s"))

    assert wait_until(is_expired, 60, 1), f"expected an expired version; got {pool.describe_problems()}"
    check_put(pool, "lab-00:data/new")


def test_unreadable_file_blocks_expiry_on_writer(is_control):
    with Pool(timeout="60s") as pool:
        start_with_unreadable_file(pool, pool.nodes[0], is_control)
        pool.save_value(ADDRESS, "second")
        check_expiry(pool)


@pytest.mark.xfail(reason="a replica must read the expired versions to check their size", strict=True)
def test_unreadable_file_blocks_expiry_on_replica(is_control):
    """Two other replicas are down, so the replica keeps its damaged store and must check the expiry with it."""
    with Pool(timeout="60s") as pool:
        start_with_unreadable_file(pool, pool.nodes[1], is_control)
        pool.save_value(ADDRESS, "second")
        pool.stop_nodes(pool.nodes[2:4])
        check_expiry(pool)


def test_unreadable_file_blocks_expiry_after_replacement(is_control):
    """The replica must check the expiry, because two others are down by then."""
    with Pool(*SHORT_GRACE_LAYOUT, timeout="60s") as pool:
        node = start_with_unreadable_file(pool, pool.nodes[1], is_control)
        pool.save_value(ADDRESS, "second")
        if not is_control:
            wait_for_replacement(pool, node)
        pool.stop_nodes(pool.nodes[2:4])
        check_expiry(pool)
