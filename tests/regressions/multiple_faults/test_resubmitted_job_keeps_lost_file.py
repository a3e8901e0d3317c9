"""A job is cancelled, a possible loss removes chunks of its file, and the same job is submitted again.

`--control` keeps the two surviving replicas up during the upload, so the possible loss removes no chunk.
"""

import os
import time

from regressions.harness.jobs import wait_for_job
from regressions.harness.pool import Pool
from regressions.harness.possible_loss import erase_disks_and_accept_loss
from regressions.harness.s3 import Gateway
from regressions.harness.support import MIB, MissedTriggerError, wait_until

CHUNK_ADDRESS, FILE_ADDRESS = "lab-00:_chunks/0", "lab-00:_jobs/file/0"
LAYOUT = ["--labs=16", "--first-lab-nodes=2", "--nodes-per-lab=1", "--limit=split_record_count=300", "--allow-native"]
SUBMISSION = ["job", "submit", "--wrap=sleep 2; cksum /job/table.bin", "--file=table.bin", "--attempts=1", "--name=sum"]


def test_resubmitted_job_keeps_lost_file(is_control):
    with Pool(*LAYOUT) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        # These parts cause a split within `_chunks`.
        client, upload = Gateway(pool).create_client(), {"Bucket": "raw", "Key": "filler"}
        upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
        for number in range(1, 160):
            client.upload_part(**upload, PartNumber=number, Body=b"x")

        def list_replicas(address):
            return set(pool.locate_key(address)["replicas"])

        if not wait_until(lambda: len(list_replicas(CHUNK_ADDRESS) & list_replicas(FILE_ADDRESS)) <= 1, 40):
            raise MissedTriggerError("the shards of the chunks and the job's files share two replicas")
        time.sleep(3)
        pool.wait_until_healthy()
        file_replicas = list_replicas(FILE_ADDRESS)
        replicas = sorted(list_replicas(CHUNK_ADDRESS), key=lambda node: node not in file_replicas)
        pool.write_file("table.bin", os.urandom(20 * MIB))
        if not is_control:
            pool.stop_nodes(replicas[:2])
        pool.run_checked(*SUBMISSION)
        pool.run_checked("job", "cancel", "sum")
        erase_disks_and_accept_loss(pool, replicas[2:])
        config = pool.create_client("lab-00")
        pool.run_checked(*SUBMISSION, config=config)
        status = wait_for_job(pool, "sum", 25, config=config)
        assert status["state"] == "completed", status
