"""A put that is refused for the quota must not keep the lab above its quota."""

import subprocess
import time

from regressions.harness.pool import Pool
from regressions.harness.support import MissedTriggerError, measure_wait, require, wait_until

QUOTA_BYTES, MIB = 20_000_000, 1 << 20


def check_system(is_control):
    with Pool(
        "--labs", 6, "--nodes-per-lab", 1, "--tier", f"0,{QUOTA_BYTES},10000", is_json=False, is_text=False
    ) as pool:
        pool.start_all()
        get_usage = lambda: pool.get_status()["quota"]["used_bytes"]
        pool.run_checked("namespace", "create", "raw")
        pool.run_checked("put", "-", "lab-00:raw/first", input_bytes=bytes(17 * MIB))
        upload = subprocess.Popen(
            pool.build_command("put", "-", "lab-00:raw/scan"), stdin=subprocess.PIPE, stderr=subprocess.PIPE
        )
        pool.clients.append(upload)
        try:
            upload.stdin.write(bytes(24 * MIB))
            upload.stdin.flush()
        except BrokenPipeError as error:
            require(upload.wait() == 8, f"the put failed for another reason: {upload.stderr.read()}")
            raise MissedTriggerError("the quota refused an earlier chunk") from error
        wait_until(lambda: get_usage() > QUOTA_BYTES, 15)
        time.sleep(3)
        # In the control the quota refuses a further chunk. Otherwise it refuses the manifest.
        _, message = upload.communicate(bytes(MIB if is_control else 0), timeout=60)
        print(f"put exited with {upload.returncode}: {message.decode()[:70]}")
        if upload.returncode not in (0, 8):
            raise RuntimeError("the put failed for another reason")
        for arguments in [
            ["rm", "--purge", "lab-00:raw/scan"],
            ["rm", "--purge", "lab-00:raw/first"],
            ["gc", "--upload-idle-timeout", "0s"],
        ]:
            pool.run_command(*arguments)
        if measure_wait(lambda: get_usage() < QUOTA_BYTES // 2, 30) is None:
            exit_code = pool.run_command("put", "-", "lab-00:raw/note", input_bytes=b"x").returncode
            return (
                f"expected an empty lab after `rm --purge` of every key and `gc`, got {get_usage()} of {QUOTA_BYTES} bytes "
                f"in use, {len(pool.query_json('ls', 'lab-00:raw/'))} keys, and exit code {exit_code} for a one-byte put"
            )


def test_refused_upload_holds_quota(is_control):
    violation = check_system(is_control)
    assert not violation, violation
