"""The last sync marker is corrupt on three replicas, whose entries are all intact. Reads must need no `accept-loss`.

`--control` overwrites the markers with zeros.
"""

import signal

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until
from regressions.multiple_faults.test_two_rollbacks_lose_write import FRAME_HEADER_BYTES

ADDRESS = "lab-00:data/key"


def overwrite_last_frame(directory, byte):
    with open(max(directory.glob("*.segment")), "r+b") as file:
        contents, start, end = file.read(), 0, 0
        while any(contents[end : end + FRAME_HEADER_BYTES]):
            start, end = end, end + FRAME_HEADER_BYTES + int.from_bytes(contents[end : end + 4], "little")
        file.seek(start)
        file.write(byte * (end - start))


@pytest.mark.xfail(reason="open bug that depends on timing", strict=False)
def test_corrupt_sync_marker_costs_incarnation(is_control):
    with Pool() as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
        pool.save_value(ADDRESS, "value", timeout="60s")
        pool.wait_until_healthy()
        damaged = pool.nodes[2:5]
        pool.stop_nodes(damaged, signal.SIGTERM)
        for node in damaged:
            overwrite_last_frame(pool.get_data_directory(node), b"\0" if is_control else b"\x55")
        pool.start_nodes(damaged)
        assert wait_until(lambda: pool.get_value(ADDRESS, pool.create_client("lab-00")) == (0, "value"), 45), (
            f"expected the value without an accepted loss: {pool.describe_problems()}"
        )
