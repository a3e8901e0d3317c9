"""Extends a retention period while a pass is paused, and counts the versions that the pass removes afterwards."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import jesper

from regressions.harness.pool import Pool
from regressions.harness.s3 import start_s3_client
from regressions.harness.support import MissedTriggerError, require, require_within

KEY_COUNT = 1000
# Removals that can be in flight when the collector is paused.
TOLERATED_REMOVAL_COUNT = 128


def check_extension(is_control):
    with Pool(is_json=False) as pool, ThreadPoolExecutor(32) as executor:
        pool.start_all()
        pool.run_checked(
            "user",
            "add",
            "collector",
            "--allow=read,write,delete,purge,admin",
            "--lab-dir",
            pool.directory / "lab-00",
            lab=None,
        )
        _, s3 = start_s3_client(pool)
        client = jesper.Client(pool.get_config())

        def write_versions(index):
            """Version 1 is a multipart object, so it has chunks, as every value of 1 MiB or more has."""
            target = {"Bucket": namespace, "Key": f"{index:04}"}
            upload = target | {"UploadId": s3.create_multipart_upload(**target)["UploadId"]}
            etag = s3.upload_part(**upload, PartNumber=1, Body=b"old")["ETag"]
            s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
            s3.put_object(**target, Body=b"new")

        def is_readable(index):
            try:
                return client.get(f"lab-00:{namespace}/{index:04}", version=1).value == b"old"
            except jesper.NotFoundError:
                return False
            except jesper.UnavailableError as error:
                # A pass removes a version's chunks before its header.
                require("removed during the read" in str(error), str(error))
                return False

        # A node's own pass can start first, which leaves the paused collector nothing to remove.
        for namespace in ["raw1", "raw2", "raw3", "raw4"]:
            pool.run_checked("namespace", "create", namespace)
            list(executor.map(write_versions, range(KEY_COUNT)))
            time.sleep(4)
            pool.run_checked("namespace", "retention", namespace, "1h" if is_control else "1s")
            collector = pool.start_command(
                "gc", config=pool.get_config(user="collector"), stdout=subprocess.DEVNULL, stderr=None
            )
            if not is_control:
                require_within(lambda: not all(map(is_readable, range(2))), 30, "the first removal", 0.005)
            collector.send_signal(signal.SIGSTOP)
            pool.run_checked("namespace", "retention", namespace, "10y")
            time.sleep(3)
            count_before = sum(executor.map(is_readable, range(KEY_COUNT)))
            collector.send_signal(signal.SIGCONT)
            collector.wait(60)
            count_after = sum(executor.map(is_readable, range(KEY_COUNT)))
            print(
                f"{namespace}: {count_before} old versions are readable 3 s after the extension, {count_after} after the pass"
            )
            if count_before - count_after > TOLERATED_REMOVAL_COUNT:
                return f"expected about {count_before} old versions to be retained for 10 years; got {count_after}"
            if count_before > 2 * TOLERATED_REMOVAL_COUNT:
                return None
    raise MissedTriggerError("every pass had finished before the extension")


def test_extended_retention_keeps_removing(is_control):
    violation = check_extension(is_control)
    assert not violation, violation
