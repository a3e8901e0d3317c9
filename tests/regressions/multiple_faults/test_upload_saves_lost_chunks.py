"""A large put that ends after an accepted loss of its chunks must fail, or else its value must be readable.

The control has no loss, and requires a successful put.
"""

import os
import re
import subprocess
import time

from regressions.harness.pool import Pool
from regressions.harness.possible_loss import erase_disks_and_accept_loss
from regressions.harness.support import MIB, describe_result, require_within

ADDRESS, CHUNK_COUNT = "lab-00:raw/scan", 2
# By exit code. If a lost chunk shares the marker's shard, the session's watermark detects the loss first.
ERROR_PATTERNS = {4: "can have removed one of its chunks|start a new upload", 6: "does not extend the watermark"}


def test_upload_saves_lost_chunks(is_control):
    check_upload(is_control, "read,write")


def test_upload_saves_lost_chunks_without_read_permission(is_control):
    check_upload(is_control, "write")


def check_upload(is_control, permissions):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--limit", "split_record_count=4", is_text=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        for user in ("alice", "bob"):
            pool.run_checked("user", "add", user, "--lab-dir", pool.get_lab_directory(), "--allow", permissions)
        # Splits then separate `_chunks` from `_uploads`, as in any lab with more than a few shards.
        pool.run_checked("put", "-", ADDRESS, input_bytes=os.urandom(30 * MIB))
        time.sleep(8)
        pool.wait_until_healthy()

        def count_records(namespace):
            return len(pool.query_checked("ls", f"lab-00:{namespace}/", config=pool.create_client("lab-00")))

        def send_chunks(chunk_count):
            expected_count = count_records("_chunks") + chunk_count
            put.stdin.write(os.urandom(chunk_count * MIB))
            put.stdin.flush()
            require_within(lambda: count_records("_chunks") == expected_count, 30, "the saved chunks")

        put = pool.start_command("put", "-", ADDRESS, stdin=subprocess.PIPE, config=pool.get_config(user="alice"))
        send_chunks(1)
        time.sleep(3)
        survivors, lost_nodes = pool.nodes[1:3], pool.nodes[3:]
        if not is_control:
            pool.stop_nodes(survivors)
        send_chunks(CHUNK_COUNT)
        if not is_control:
            erase_disks_and_accept_loss(pool, lost_nodes)
        error = put.communicate(b"", 120)[1].decode()
        if put.returncode != 0:
            assert not is_control, error
            assert put.returncode in ERROR_PATTERNS and re.search(ERROR_PATTERNS[put.returncode], error), error
        result = pool.run_command("get", ADDRESS, config=pool.create_client("lab-00"))
        assert result.returncode == 0, (
            f"expected a readable value after a put with exit code {put.returncode}; got {describe_result(result)}"
        )

        # A loss that precedes a put does not fail it. Alice's state directory can have watermarks of lost heads.
        value = os.urandom(CHUNK_COUNT * MIB)
        pool.run_checked("put", "-", ADDRESS, input_bytes=value, config=pool.get_config(user="bob"), timeout="120s")
        assert pool.run_checked("get", ADDRESS, config=pool.create_client("lab-00"), is_json=False).stdout == value
