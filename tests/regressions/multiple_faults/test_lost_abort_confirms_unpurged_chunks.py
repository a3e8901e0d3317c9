"""A possible loss undoes an abort whose chunks still exist. The completion must fail, because a suspended process can
still purge them. A user without `purge` makes that state last.

The control keeps the two surviving replicas up, so the possible loss loses no write.
"""

import os

from regressions.harness.pool import Pool
from regressions.harness.possible_loss import erase_disks_and_accept_loss
from regressions.harness.s3 import Gateway, call_s3
from regressions.harness.support import MIB, require_within
from regressions.multiple_faults.test_retried_completion_confirms_lost_chunks import start_client, start_upload


def test_lost_abort_confirms_unpurged_chunks(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", timeout="60s", is_text=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        pool.run_checked("user", "add", "alice", "--allow=read,write", "--lab-dir", pool.get_lab_directory())
        pool.command_defaults["config"] = pool.get_config(user="alice")
        aborting_client = Gateway(pool).create_client(read_timeout=150)
        client, upload = start_upload(pool)
        etag = client.upload_part(**upload, PartNumber=1, Body=os.urandom(2 * MIB))["ETag"]
        parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
        pool.wait_until_healthy()
        if not is_control:
            pool.stop_nodes(pool.nodes[1:3])
        aborting_client.abort_multipart_upload(**upload)
        erase_disks_and_accept_loss(pool, pool.nodes[3:])

        client, responses = start_client(pool), []

        def complete_upload():
            responses.append(call_s3(client.complete_multipart_upload, **upload, MultipartUpload=parts))
            return 0 < responses[-1][0] < 500

        require_within(complete_upload, 120, "a final response to the completion")
        assert responses[-1][0] != 200, f"expected an error for an aborted upload; got {responses}"
        assert pool.query_checked("ls", "lab-00:raw/", config=pool.create_client("lab-00")) == []
