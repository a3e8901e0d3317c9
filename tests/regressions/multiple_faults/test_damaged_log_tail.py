"""Damage to the end of a node's log, together with a second fault."""

import signal
import time

import pytest

from regressions.harness.disk_faults import fill_file_system, mount_ext4, pause_process
from regressions.harness.pool import Pool
from regressions.harness.store_position import forget_store_positions
from regressions.harness.support import wait_until
from regressions.multiple_faults.test_corrupt_sync_marker_costs_incarnation import find_last_frame
from regressions.multiple_faults.test_two_rollbacks_lose_write import SYNC_MARKER_KIND

ADDRESS = "lab-00:data/key"
SYNC_MARKER_BYTES = 25


def test_corrupt_marker_hides_zeroed_batch(is_control):
    """Three replicas get the state after a power loss, a corrupt sync marker, and zeros in the batches after it.

    The writer is down. `--control` also corrupts the first byte after the marker.
    """
    with Pool(timeout="20s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.save_value(ADDRESS, "old")
        pool.wait_until_healthy()
        time.sleep(1)
        pool.stop_nodes(pool.nodes[4:])
        time.sleep(1)
        marker_offsets, unsynced_files = {}, {}
        for node in pool.nodes[1:4]:
            with pause_process(pool.processes[node]):
                segment = max(pool.get_data_directory(node).glob("*.segment"))
                marker_offsets[segment], _ = find_last_frame(segment.read_bytes(), SYNC_MARKER_KIND)
                parity = segment.with_suffix(".segment.parity")
                unsynced_files[parity] = parity.read_bytes()
        pool.save_value(ADDRESS, "new")
        pool.stop_nodes(pool.nodes[:4])
        for path, contents in unsynced_files.items():
            path.write_bytes(contents)
        for segment, marker_offset in marker_offsets.items():
            with open(segment, "r+b") as file:
                end_offset = len(file.read().rstrip(b"\0"))
                file.seek(marker_offset)
                file.write((b"U" * (SYNC_MARKER_BYTES + is_control)).ljust(end_offset - marker_offset, b"\0"))
        forget_store_positions(pool, pool.nodes[1:4])
        pool.start_nodes(pool.nodes[1:])
        pool.wait_until_listening(pool.nodes[1:])
        for _ in range(5):
            assert pool.get_value(ADDRESS, pool.create_client("lab-00")) != (0, "old")
            time.sleep(1)


@pytest.mark.requires_device("/dev/loop-control")
def test_full_node_with_corrupt_tail_cannot_start(is_control):
    """A full node applies a purge and stops, and its last 300 bytes are overwritten. `--control` leaves free space."""
    with Pool(timeout="20s") as pool:
        node = pool.nodes[2]
        mount_ext4(pool, node, 2 << 30)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        for index in range(12):
            pool.save_value(f"{ADDRESS}-{index}", "x" * 400_000)
        pool.stop_node(node, signal.SIGTERM)
        if not is_control:
            fill_file_system(pool, node, True)
        pool.start_node(node)
        time.sleep(3)
        pool.run_checked("rm", "--purge", f"{ADDRESS}-5")
        time.sleep(3)
        pool.stop_node(node, signal.SIGTERM)
        with open(max(pool.get_data_directory(node).glob("*.segment")), "r+b") as file:
            end_offset = len(file.read().rstrip(b"\0"))
            file.seek(max(0, end_offset - 300))
            file.write(b"U" * min(300, end_offset))
        pool.start_node(node)
        wait_until(lambda: pool.processes[node].poll() is not None or pool.get_metrics(node), 60)
        assert pool.get_metrics(node), pool.read_log(node)[-300:]
