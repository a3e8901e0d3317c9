"""A possible loss removes chunks of a multipart upload while a firewall delays the write of its manifest.

The control keeps the two surviving replicas up during the upload, so the possible loss loses no chunk.
"""

import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.harness.network_faults import assign_group_ids, heal_partitions, run_nft
from regressions.harness.pool import Pool
from regressions.harness.possible_loss import erase_disks_and_accept_loss
from regressions.harness.s3 import Gateway, call_s3
from regressions.harness.support import MIB, MissedTriggerError, describe_result, require_within

ADDRESS = "lab-00:raw/scan"


def test_retried_completion_confirms_lost_chunks(is_control):
    responses, read_result = complete_upload_across_loss(is_control)
    if is_control:
        assert (responses[-1][0], read_result.returncode) == (200, 0), (responses, read_result.stderr)
    elif read_result.returncode == 0:
        raise MissedTriggerError(f"the current version has lost no chunk: {responses}")
    else:
        assert all(status != 200 for status, *_ in responses), responses
        assert responses[-1][:2] == (400, "InvalidPart"), responses


@pytest.mark.xfail(reason="the delayed manifest applies after the loss of its chunks", strict=False)
def test_failed_completion_replaces_readable_value(is_control):
    _, read_result = complete_upload_across_loss(is_control)
    assert read_result.returncode == 0, f"expected a readable value; got {describe_result(read_result)}"


def start_client(pool):
    """Returns a client of a new gateway with an empty state directory."""
    pool.command_defaults |= {"config": pool.create_client("lab-00"), "timeout": "120s"}
    gateway = Gateway(pool)
    pool.command_defaults |= {"config": None, "timeout": None}
    return gateway.create_client(read_timeout=150)


def has_dropped_packet():
    return re.search(r"packets [1-9]", subprocess.check_output(["nft", "list", "ruleset"], text=True))


def complete_upload_across_loss(is_control):
    """Returns the responses to the completion and to its retry at a new gateway, and the result of a later `get`."""
    with Pool("--labs=6", "--nodes-per-lab=1", "--limit=split_record_count=40", is_text=False) as pool:
        assign_group_ids(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        # Splits then separate `_chunks` from the key.
        for index in range(90):
            pool.save_value(f"lab-00:raw/a{index:02}", "value")
        pool.save_value(ADDRESS, "readable")
        time.sleep(6)
        pool.wait_until_healthy()

        client, upload = start_client(pool), {"Bucket": "raw", "Key": "scan"}
        upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
        survivors, lost_nodes = pool.nodes[1:3], pool.nodes[3:]
        time.sleep(1)
        if not is_control:
            pool.stop_nodes(survivors)
        etag = client.upload_part(**upload, PartNumber=1, Body=os.urandom(100 * MIB))["ETag"]
        upload["MultipartUpload"] = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
        time.sleep(4)
        # Only the manifest of 100 chunks exceeds this packet length.
        port = pool.get_port(pool.nodes[0])
        run_nft(
            "add table inet faults",
            "add chain inet faults drops { type filter hook output priority 0; }",
            f"add rule inet faults drops meta skgid 0 tcp dport {port} meta length > 5000 counter drop",
        )
        first_call = ThreadPoolExecutor().submit(call_s3, client.complete_multipart_upload, **upload)
        require_within(has_dropped_packet, 60, "the manifest's write")
        erase_disks_and_accept_loss(pool, lost_nodes)

        def accept_loss_of_key():
            """The forced seal of the key's shard can follow the first acceptance."""
            config = pool.create_client("lab-00")
            pool.run_command("accept-loss", config=config)
            return pool.run_command("history", ADDRESS, config=config).returncode == 0

        require_within(accept_loss_of_key, 60, "the acceptance of the key's possible loss")
        heal_partitions()
        responses = [first_call.result(), call_s3(start_client(pool).complete_multipart_upload, **upload)]
        return responses, pool.run_command("get", ADDRESS, config=pool.create_client("lab-00"), is_json=False)
