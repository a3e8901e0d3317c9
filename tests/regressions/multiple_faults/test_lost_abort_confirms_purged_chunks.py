"""`gc` aborts paused puts and purges their chunks. A possible loss undoes only the aborts, and the puts continue.

The control keeps the two surviving replicas up, so the possible loss loses no write.
"""

import os
import subprocess

from regressions.harness.network_faults import enable_firewall, partition_nodes
from regressions.harness.pool import Pool
from regressions.harness.possible_loss import erase_disks_and_accept_loss
from regressions.harness.support import MIB, MissedTriggerError, require_within, wait_until
from regressions.multiple_faults.test_lost_purge_enters_snapshot import CHUNK_ADDRESS, is_separate_from_chunks

MARKER_ADDRESS = "lab-00:_uploads/to/raw/0"
# The owner's second node causes exactly one division of its group, and no other lab can balance replicas.
LAYOUT = ["--labs=16", "--nodes-per-lab=1", "--first-lab-nodes=2", "--limit=split_record_count=80"]
# Each client selects its own replica for reads without a quorum.
UPLOAD_COUNT = 12


def test_lost_abort_confirms_purged_chunks(is_control):
    check_puts_after_lost_abort(is_control, has_lagging_chunk_replica=False)


def test_lagging_replica_confirms_purged_chunks(is_control):
    check_puts_after_lost_abort(is_control, has_lagging_chunk_replica=True)


def check_puts_after_lost_abort(is_control, has_lagging_chunk_replica):
    with Pool(*LAYOUT, timeout="60s", is_text=False) as pool:
        enable_firewall(pool)
        pool.start_all()
        separate_markers_from_chunks(pool)

        def count_chunks():
            return len(pool.query_checked("ls", "lab-00:_chunks/"))

        def collect_uploads():
            pool.run_command("gc", "--upload-idle-timeout=0s")
            return count_chunks() == 0

        uploads = [start_paused_put(pool, f"lab-00:raw/{index}") for index in range(UPLOAD_COUNT)]
        require_within(lambda: count_chunks() == UPLOAD_COUNT, 60, "the first chunk of each put")
        pool.wait_until_healthy()
        replicas = pool.locate_key(MARKER_ADDRESS)["replicas"]
        if has_lagging_chunk_replica:
            lagging_node = pool.locate_key(CHUNK_ADDRESS)["replicas"][0]
            partition_nodes(pool, [lagging_node], [node for node in pool.nodes if node != lagging_node])
        if not is_control:
            pool.stop_nodes(replicas[:2])
        require_within(collect_uploads, 120, "the purge of the chunks")
        erase_disks_and_accept_loss(pool, replicas[2:])

        outputs = [upload.communicate() for upload in uploads]
        exit_codes = [upload.returncode for upload in uploads]
        assert set(exit_codes) == {4}, f"expected exit code 4 for each put; got {exit_codes} and {outputs}"
        assert pool.query_checked("ls", "lab-00:raw/", config=pool.create_client("lab-00")) == []


def separate_markers_from_chunks(pool):
    # `_namespaces` sorts between `_chunks` and `_uploads`, so the split separates those.
    for name in ["raw", *(f"namespace-{index}" for index in range(80))]:
        pool.run_checked("namespace", "create", name)
    if not wait_until(lambda: is_separate_from_chunks(pool, MARKER_ADDRESS), 60):
        raise MissedTriggerError("the shards of the markers and the chunks share a replica")


def start_paused_put(pool, address):
    process = pool.start_command("put", "-", address, config=pool.create_client("lab-00"), stdin=subprocess.PIPE)
    process.stdin.write(os.urandom(MIB + 1))
    process.stdin.flush()
    return process
