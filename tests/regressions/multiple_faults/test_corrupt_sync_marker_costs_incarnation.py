"""The last sync marker is corrupt on three replicas, whose entries are all intact or covered by parity. After a clean stop,
reads must need no `accept-loss`.

`--control` overwrites the same bytes with zeros.
"""

import signal
import time

from regressions.harness.pool import Pool
from regressions.harness.possible_loss import read_through_loss
from regressions.harness.support import MissedTriggerError, wait_until
from regressions.multiple_faults.test_two_rollbacks_lose_write import FRAME_HEADER_BYTES, SECTOR_BYTES

ADDRESS = "lab-00:data/key"
# After this time, a node stops although a write is in flight.
MAX_HANDOVER_SECONDS = 5


def find_last_frame(contents, kind=None):
    """Returns the start and end offsets of the last frame of a segment, or of its last one of `kind`."""
    start, offsets = 0, None
    while any(header := contents[start : start + FRAME_HEADER_BYTES]):
        end = start + FRAME_HEADER_BYTES + int.from_bytes(header[:4], "little")
        offsets = (start, end) if kind in (None, header[4]) else offsets
        start = end
    return offsets


def overwrite_last_frame(directory, byte, alignment):
    """Also overwrites the file's other bytes between the surrounding multiples of `alignment`."""
    with open(max(directory.glob("*.segment")), "r+b") as file:
        contents = file.read()
        start, end = find_last_frame(contents)
        start, end = start - start % alignment, min(len(contents), end + -end % alignment)
        file.seek(start)
        file.write(byte * (end - start))


def check_read(signal_number, alignment, is_control, may_report_loss=False):
    with Pool() as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
        pool.save_value(ADDRESS, "value", timeout="60s")
        pool.wait_until_healthy()
        damaged, stopped_at = pool.nodes[2:5], time.monotonic()
        pool.stop_nodes(damaged, signal_number)
        if time.monotonic() - stopped_at >= MAX_HANDOVER_SECONDS:
            raise MissedTriggerError("a node may have stopped with a write in flight")
        for node in damaged:
            overwrite_last_frame(pool.get_data_directory(node), b"\0" if is_control else b"\x55", alignment)
        pool.start_nodes(damaged)
        if may_report_loss:
            assert read_through_loss(pool, ADDRESS, "value") == "value", "every entry is intact or covered by parity"
        assert wait_until(lambda: pool.get_value(ADDRESS, pool.create_client("lab-00")) == (0, "value"), 45), (
            f"expected the value without an accepted loss: {pool.describe_problems()}"
        )


def test_corrupt_sync_marker_costs_incarnation(is_control):
    check_read(signal.SIGTERM, 1, is_control)


def test_corrupt_last_sector_costs_incarnation(is_control):
    check_read(signal.SIGTERM, SECTOR_BYTES, is_control)


def test_corrupt_last_sector_after_crash_gives_no_wrong_answer(is_control):
    """No durable byte shows that the sector hides no later batch, so the range may report a possible loss."""
    check_read(signal.SIGKILL, SECTOR_BYTES, is_control, may_report_loss=not is_control)
