"""A possible loss removes chunks of a multipart upload while a firewall delays the write of its manifest.

The control keeps the two surviving replicas up during the upload, so the possible loss loses no chunk.
"""

import contextlib
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import jesper

from regressions.harness.network_faults import assign_group_ids, heal_partitions, run_nft
from regressions.harness.pool import Pool
from regressions.harness.possible_loss import erase_disks_and_accept_loss
from regressions.harness.s3 import Gateway, call_s3
from regressions.harness.support import MIB, MissedTriggerError, describe_result, require_within, wait_until
from regressions.multiple_faults.test_lost_purge_enters_snapshot import CHUNK_ADDRESS, is_separate_from_chunks

ADDRESS = "lab-00:raw/scan"


def test_retried_completion_confirms_lost_chunks(is_control):
    """The manifest reaches a shard without a loss, so it applies. The completion must fail, a read must be refused,
    `accept-loss` must list the version, and `restore` must return to the previous one.
    """
    with start_pool(has_separate_replicas=True) as pool:
        responses, read_result = complete_upload_across_loss(pool, is_control)
        if is_control:
            assert (responses[-1][0], read_result.returncode) == (200, 0), (responses, read_result.stderr)
        elif read_result.returncode == 0:
            raise MissedTriggerError(f"the current version has lost no chunk: {responses}")
        else:
            assert all(status != 200 for status, *_ in responses), responses
            assert responses[-1][:2] == (400, "InvalidPart"), responses
            assert read_result.returncode == 6, describe_result(read_result)
        pool.command_defaults["config"] = pool.create_client("lab-00")
        (acceptance,) = pool.query_checked("accept-loss")
        expected = [] if is_control else [{"namespace": "raw", "key": "scan", "version": 2}]
        assert acceptance["incomplete_versions"] == expected
        pool.run_checked("restore", ADDRESS)
        assert pool.run_checked("get", ADDRESS, is_json=False).stdout == b"readable"


def test_failed_completion_replaces_readable_value(is_control):
    """The key's shard has the possible loss too."""
    with start_pool(has_separate_replicas=False) as pool:
        _, read_result = complete_upload_across_loss(pool, is_control)
        assert read_result.returncode == 0, f"expected a readable value; got {describe_result(read_result)}"


def start_client(pool):
    """Returns a client of a new gateway with an empty state directory."""
    pool.command_defaults |= {"config": pool.create_client("lab-00"), "timeout": "120s"}
    gateway = Gateway(pool)
    pool.command_defaults |= {"config": None, "timeout": None}
    return gateway.create_client(read_timeout=150)


def has_dropped_packet():
    return re.search(r"packets [1-9]", subprocess.check_output(["nft", "list", "ruleset"], text=True))


def start_upload(pool):
    client, upload = start_client(pool), {"Bucket": "raw", "Key": "scan"}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    return client, upload


def upload_part(client, upload):
    """Returns the arguments of the completion."""
    etag = client.upload_part(**upload, PartNumber=1, Body=os.urandom(100 * MIB))["ETag"]
    return upload | {"MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": etag}]}}


def start_delayed_completion(pool, client, completion):
    """Returns the future of a completion whose manifest is dropped until `heal_partitions`."""
    # Only the manifest of 100 chunks exceeds this packet length.
    ports = ", ".join(str(pool.get_port(node)) for node in pool.list_lab_nodes("lab-00"))
    run_nft(
        "add table inet faults",
        "add chain inet faults drops { type filter hook output priority 0; }",
        f"add rule inet faults drops meta skgid 0 th dport {{ {ports} }} meta length > 5000 counter drop",
    )
    call = ThreadPoolExecutor().submit(call_s3, client.complete_multipart_upload, **completion)
    require_within(has_dropped_packet, 60, "the manifest's write")
    return call


@contextlib.contextmanager
def start_pool(has_separate_replicas):
    """Yields a pool in which `ADDRESS` has a value, and is in another shard than `_chunks`."""
    # The owner's second node causes exactly one division of its group, and no other lab can balance replicas.
    layout = ["--labs=16", "--first-lab-nodes=2"] if has_separate_replicas else ["--labs=6"]
    split_record_count, key_count = (300, 300) if has_separate_replicas else (40, 90)
    limit = f"--limit=split_record_count={split_record_count}"
    with Pool(*layout, "--nodes-per-lab=1", limit, is_text=False) as pool:
        assign_group_ids(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        client = jesper.Client(pool.get_config(), timeout=60)
        client.put_many((f"lab-00:raw/a{index:03}", b"value") for index in range(key_count))
        pool.save_value(ADDRESS, "readable")
        if has_separate_replicas and not wait_until(lambda: is_separate_from_chunks(pool, ADDRESS), 60):
            raise MissedTriggerError("the shards of the key and the chunks share a replica")
        time.sleep(6)
        pool.wait_until_healthy()
        yield pool


def complete_upload_across_loss(pool, is_control):
    """Returns the responses to the completion and to its retry at a new gateway, and the result of a later `get`."""
    client, upload = start_upload(pool)
    replicas = pool.locate_key(CHUNK_ADDRESS)["replicas"]
    time.sleep(1)
    if not is_control:
        pool.stop_nodes(replicas[:2])
    completion = upload_part(client, upload)
    time.sleep(4)
    first_call = start_delayed_completion(pool, client, completion)
    erase_disks_and_accept_loss(pool, replicas[2:])

    def accept_loss_of_key():
        """The forced seal of the key's shard can follow the first acceptance."""
        config = pool.create_client("lab-00")
        pool.run_command("accept-loss", config=config)
        return pool.run_command("history", ADDRESS, config=config).returncode == 0

    require_within(accept_loss_of_key, 60, "the acceptance of the key's possible loss")
    heal_partitions()
    responses = [first_call.result(), call_s3(start_client(pool).complete_multipart_upload, **completion)]
    return responses, pool.run_command("get", ADDRESS, config=pool.create_client("lab-00"), is_json=False)
