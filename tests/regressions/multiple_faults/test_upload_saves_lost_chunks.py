"""A large put that ends after an accepted loss of its chunks must fail, or else its value must be readable.

The control requires a successful put. It keeps the two surviving replicas up during the upload, so the possible loss
loses no chunk. A user without `read` cannot verify that, and a loss of the marker's shard ends every upload, so those
controls have no loss.
"""

import os
import re
import subprocess
import time

from regressions.harness.pool import Pool
from regressions.harness.possible_loss import erase_disks_and_accept_loss
from regressions.harness.support import MIB, MissedTriggerError, describe_result, require_within
from regressions.multiple_faults.test_lost_abort_confirms_purged_chunks import LAYOUT, separate_markers_from_chunks
from regressions.multiple_faults.test_lost_purge_enters_snapshot import CHUNK_ADDRESS

ADDRESS, CHUNK_COUNT = "lab-00:raw/scan", 2
LOST_CHUNK_PATTERN = "can have removed one of its chunks"
# By exit code. If a lost chunk shares the marker's shard, the session's watermark detects the loss first.
MARKER_LOSS_PATTERNS = {4: f"{LOST_CHUNK_PATTERN}|start a new upload", 6: "does not extend the watermark"}


def test_upload_saves_lost_chunks(is_control):
    check_loss_of_chunk_shard(is_control, "read,write")


def test_upload_saves_lost_chunks_without_read_permission(is_control):
    check_loss_of_chunk_shard(is_control, "write")


def test_upload_continues_after_loss_of_all_shards(is_control):
    check_loss_of_all_shards(is_control, "read,write")


def test_upload_continues_after_loss_of_all_shards_without_read_permission(is_control):
    check_loss_of_all_shards(is_control, "write")


def check_loss_of_chunk_shard(is_control, permissions):
    """The shards of the marker and the key have no loss, so only the check of the chunks can fail the put."""
    with Pool(*LAYOUT, timeout="60s", is_text=False) as pool:
        pool.start_all()
        separate_markers_from_chunks(pool)
        add_users(pool, permissions)
        pool.save_value(ADDRESS, "readable")
        pool.wait_until_healthy()
        replicas, has_loss = pool.locate_key(CHUNK_ADDRESS)["replicas"], not is_control or "read" in permissions
        exit_code = check_upload(pool, replicas, is_control, has_loss, {4: LOST_CHUNK_PATTERN})
        if exit_code == 0 and not is_control:
            raise MissedTriggerError("the possible loss has removed no chunk")


def check_loss_of_all_shards(is_control, permissions):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--limit", "split_record_count=4", is_text=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        add_users(pool, permissions)
        # Splits then separate `_chunks` from `_uploads`, as in any lab with more than a few shards.
        pool.run_checked("put", "-", ADDRESS, input_bytes=os.urandom(30 * MIB))
        time.sleep(8)
        pool.wait_until_healthy()
        check_upload(pool, pool.nodes[1:], is_control, not is_control, MARKER_LOSS_PATTERNS)


def add_users(pool, permissions):
    for user in ("alice", "bob"):
        pool.run_checked("user", "add", user, "--lab-dir", pool.get_lab_directory(), "--allow", permissions)


def check_upload(pool, replicas, is_control, has_loss, error_patterns):
    """Returns the exit code of a put during which the last three `replicas` lose their disks."""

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
    if not is_control:
        pool.stop_nodes(replicas[:2])
    send_chunks(CHUNK_COUNT)
    if is_control:
        pool.wait_until_healthy()
    if has_loss:
        erase_disks_and_accept_loss(pool, replicas[2:])
    error = put.communicate(b"", 120)[1].decode()
    if put.returncode != 0:
        assert not is_control, error
        assert put.returncode in error_patterns and re.search(error_patterns[put.returncode], error), error
    result = pool.run_command("get", ADDRESS, config=pool.create_client("lab-00"))
    assert result.returncode == 0, (
        f"expected a readable value after a put with exit code {put.returncode}; got {describe_result(result)}"
    )

    # A loss that precedes a put does not fail it. Alice's state directory can have watermarks of lost heads.
    value = os.urandom(CHUNK_COUNT * MIB)
    pool.run_checked("put", "-", ADDRESS, input_bytes=value, config=pool.get_config(user="bob"), timeout="120s")
    assert pool.run_checked("get", ADDRESS, config=pool.create_client("lab-00"), is_json=False).stdout == value
    return put.returncode
