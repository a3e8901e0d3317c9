"""A large put that ends after an accepted loss of its chunks must fail, or else its value must be readable.

The control keeps the two surviving replicas up during the upload, so the possible loss loses no chunk.
"""

import os
import subprocess
import time

from regressions.harness.pool import Pool
from regressions.harness.support import MIB, describe_result, require_within

ADDRESS, CHUNK_COUNT = "lab-00:raw/scan", 2


def test_upload_saves_lost_chunks(is_control):
    check_upload(is_control, "read,write")


def test_upload_saves_lost_chunks_without_read_permission(is_control):
    check_upload(is_control, "write")


def check_upload(is_control, permissions):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--limit", "split_record_count=4", is_text=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        pool.run_checked("user", "add", "alice", "--lab-dir", pool.get_lab_directory(), "--allow", permissions)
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
        time.sleep(0.5 * is_control)
        pool.stop_nodes(lost_nodes)
        for node in lost_nodes:
            pool.erase_disk(node)
        pool.start_nodes([node for node in pool.nodes if node not in pool.processes])
        require_within(lambda: pool.list_problems("possible_loss"), 60, "the possible loss")

        def accept_loss():
            result = pool.run_command("accept-loss", config=pool.create_client("lab-00"))
            return result.returncode == 0 and not result.stderr

        require_within(accept_loss, 60, "the acceptance")
        _, error = put.communicate(b"", 120)
        if is_control and "read" in permissions:
            assert put.returncode == 0, error
        # If a lost chunk shares the marker's shard, the session's watermark detects the loss first (exit code 6).
        assert put.returncode in (0, 4, 6), error
        result = pool.run_command("get", ADDRESS, config=pool.create_client("lab-00"))
        assert result.returncode == 0, (
            f"expected a readable value after a put with exit code {put.returncode}; got {describe_result(result)}"
        )
