"""Pauses a gateway during CopyObject, while its source is overwritten and retention removes the old version."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import ClientError

from regressions.harness.pool import Pool
from regressions.harness.s3 import start_s3_client
from regressions.harness.support import MIB, require_within


def check_copy(is_control):
    with Pool(is_json=False) as pool, ThreadPoolExecutor(1) as executor:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--retention", "1h" if is_control else "1s")
        pool.run_checked(
            "user",
            "add",
            "alice",
            "--allow=read,write,delete,purge,admin",
            "--lab-dir",
            pool.directory / "lab-00",
            lab=None,
        )
        alice, source = pool.get_config(user="alice"), pool.root / "scan"
        source.write_bytes(os.urandom(96 * MIB))
        pool.run_checked("put", source, "lab-00:raw/scan", config=alice)
        gateway, s3 = start_s3_client(pool, "--timeout=60s")
        copy = executor.submit(s3.copy_object, Bucket="raw", Key="copy", CopySource="raw/scan")
        time.sleep(0.15)
        gateway.send_signal(signal.SIGSTOP)
        pool.run_checked("put", "-", "lab-00:raw/scan", config=alice, input_text="new value")
        if not is_control:
            require_within(
                lambda: pool.query_checked("history", "lab-00:raw/scan", config=alice)[0]["state"] == "purged",
                40,
                "retention",
            )
        gateway.send_signal(signal.SIGCONT)
        try:
            copy.result()
        except ClientError as error:
            if error.response["Error"]["Code"] == "NoSuchKey":
                return f"expected a copy or a 5xx for a key that was never without a value; got {error}"
    return None


def test_gateway_denies_live_key(is_control):
    violation = check_copy(is_control)
    assert not violation, violation
