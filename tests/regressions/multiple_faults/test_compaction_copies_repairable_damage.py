"""64 bytes of an archive entry are corrupt on one replica. An unrelated purge compacts that segment, and the node restarts.

`--control` leaves out the purge, so parity repairs the entry.
"""

import os
import signal
import struct
import time

from regressions.harness.pool import Pool
from regressions.harness.support import require_within

FRAME_HEADER_BYTES, ARCHIVE_KIND = 17, 7


def test_compaction_copies_repairable_damage(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--limit=split_record_count=10") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
        for index in range(15):
            pool.save_value(f"lab-00:data/{index}", "value", timeout="60s")
        require_within(lambda: pool.get_status().get("shard_count", 0) > 6, 60, "a split")
        pool.save_value("lab-00:data/later", "value" * 4000, timeout="60s")
        time.sleep(3)
        node, offset = pool.nodes[-1], 0
        with open(min(pool.get_data_directory(node).glob("*.segment")), "r+b") as file:
            contents = file.read()
            while (header := struct.unpack_from("<IB", contents, offset))[1] != ARCHIVE_KIND:
                offset += FRAME_HEADER_BYTES + header[0]
            os.pwrite(file.fileno(), b"X" * 64, offset + FRAME_HEADER_BYTES + 100)
        if not is_control:
            pool.run_checked("rm", "--purge", "lab-00:data/0", timeout="60s")
            require_within(lambda: any(pool.get_data_directory(node).glob("*.packed")), 60, "a compaction")
        pool.stop_node(node, signal.SIGTERM)
        pool.start_node(node)
        require_within(lambda: pool.read_log(node).count("started node=") == 2, 60, "the restart")
        assert "data is quarantined" not in pool.read_log(node), f"expected {node} to repair the entry from parity"
