"""A writer whose own disk hangs keeps every value that it commits in memory, without a limit.

The control leaves its disk as it is.
"""

import os
import re
from pathlib import Path

import jesper

from regressions.harness.disk_faults import delay_log_syncs
from regressions.harness.pool import Pool
from regressions.harness.support import MIB

VALUE_BYTES = 1_000_000
VALUE_COUNT = 450
# Two shares of 64 MiB of log bytes, 128 MiB of pending writes, and 64 MiB for the rest of the process.
MAX_RESIDENT_BYTES = 320 * MIB


def check_scenario(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--first-lab-nodes", 2, is_text=False, timeout="5s") as pool:
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=15)
        client.create_namespace("raw", shared=True)
        writer = pool.query_json("locate", "lab-00:raw/0")[0]["writer"]
        if not is_control:
            delay_log_syncs(pool, writer, 600)
        saved_count = 0
        try:
            while saved_count < VALUE_COUNT:
                client.put(f"lab-00:raw/{saved_count}", os.urandom(VALUE_BYTES))
                saved_count += 1
        except jesper.UnavailableError as error:
            print(f"put {saved_count} is refused: {error}")
        process_status = Path(f"/proc/{pool.processes[writer].pid}/status").read_text()
        resident_bytes = int(re.search(r"RssAnon:\s+(\d+)", process_status)[1]) * 1024
        print(
            f"expected the writer to use at most {MAX_RESIDENT_BYTES // MIB} MiB; "
            f"got {resident_bytes // MIB} MiB after {saved_count * VALUE_BYTES // MIB} MiB of puts"
        )
        return int(resident_bytes > MAX_RESIDENT_BYTES)


def test_writer_buffers_without_limit(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
