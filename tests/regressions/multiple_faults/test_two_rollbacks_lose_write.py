"""Two of a saved write's three replicas start from an older disk, while its other holders are down.

They start from a copy of their directory. With `has_zeroed_sector` they keep their directory, which loses its last sync
marker and one sector of the write's batch.
"""

import time

from regressions.harness.disk_faults import remove_parity_files
from regressions.harness.pool import Pool
from regressions.harness.store_position import forget_store_positions
from regressions.old_disks.support import create_backups, restore_backups

ADDRESS = "lab-00:data/key"
NEW_VALUE = "new-value " * 300
FRAME_HEADER_BYTES, SYNC_MARKER_KIND, SECTOR_BYTES = 17, 1, 512


def damage_last_batch(directory):
    """Restores the segment as of the sync of NEW_VALUE's batch, without that batch's marker and one sector of the value."""
    path = max(directory.glob("*.segment"))
    contents = bytearray(path.read_bytes())
    value_offset, offset = contents.index(NEW_VALUE.encode()), 0
    while not (offset > value_offset and contents[offset + 4] == SYNC_MARKER_KIND):
        offset += FRAME_HEADER_BYTES + int.from_bytes(contents[offset : offset + 4], "little")
    contents[offset:] = bytes(len(contents) - offset)
    sector_offset = (value_offset // SECTOR_BYTES + 1) * SECTOR_BYTES
    contents[sector_offset : sector_offset + SECTOR_BYTES] = bytes(SECTOR_BYTES)
    path.write_bytes(contents)
    remove_parity_files(directory)


def check_rollbacks(is_control, has_zeroed_sector=False):
    with Pool("--labs", 6) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.save_value(ADDRESS, "old")
        # The preferred writer can still take over from the node that started first.
        time.sleep(6)
        location = pool.locate_key(ADDRESS)
        replicas, writer = location["replicas"], location["writer"]
        restored = [] if is_control else replicas[:2]
        holders = [writer, *replicas[:3]]
        pool.stop_nodes(node for node in pool.nodes if node not in holders)
        create_backups(pool, restored)
        pool.save_value(ADDRESS, NEW_VALUE, timeout="20s")
        pool.stop_nodes(holders)
        for node in restored:
            if has_zeroed_sector:
                damage_last_batch(pool.get_data_directory(node))
                forget_store_positions(pool, [node])
            else:
                restore_backups(pool, [node])
        late_nodes = [writer, replicas[2]]
        pool.start_nodes(node for node in pool.nodes if node not in late_nodes)
        time.sleep(3)
        answers = [pool.get_value(ADDRESS, pool.create_client("lab-01"), "10s")]
        print(
            "put of another key:",
            pool.put_value(ADDRESS + "-2", "value", config=pool.create_client("lab-00")).returncode,
        )
        pool.start_nodes(late_nodes)
        time.sleep(15)
        answers += [pool.get_value(ADDRESS, pool.create_client("lab-01")) for _ in range(5)]
        print([(code, text[: 200 if code else 9]) for code, text in answers])
        print(pool.get_status("lab-01")["health"], pool.list_problems(lab="lab-01"))
        for node in holders:
            print(
                node, [line[:220] for line in pool.read_log(node).splitlines() if "WARN" in line or "ERROR" in line][:4]
            )
        if (0, "old") in answers:
            return f"expected the saved value or a refusal, got 'old' with exit code 0 in {answers.count((0, 'old'))} of 6 reads"


def test_two_rollbacks_lose_write(is_control):
    violation = check_rollbacks(is_control)
    assert not violation, violation


def test_two_zeroed_sectors_lose_write(is_control):
    violation = check_rollbacks(is_control, has_zeroed_sector=True)
    assert not violation, violation
