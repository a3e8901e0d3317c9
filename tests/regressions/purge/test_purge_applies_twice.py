"""One `rm --purge` must take effect once: a `put --if-absent` that succeeds after it must stay readable."""

import os

from regressions.harness.pool import Pool

ADDRESS, NEW_VALUE = "lab-00:raw/result", b"the corrected result"


def check_purge(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "raw")
        # The control's old value has no chunks.
        old_value = os.urandom(1000 if is_control else 24 << 20)
        for round_index in range(8):
            address = f"{ADDRESS}{round_index}"
            pool.query_checked("put", "-", address, input_bytes=old_value)
            purge = pool.start_command("rm", "--purge", address)
            while (put := pool.run_command("put", "--if-absent", "-", address, input_bytes=NEW_VALUE)).returncode == 5:
                if purge.poll() not in (None, 0):
                    raise RuntimeError(f"rm --purge failed: {purge.stderr.read()}")
            if put.returncode != 0:
                raise RuntimeError(f"put failed: {put.stderr}")
            purge.wait(60)
            result = pool.run_command("get", address)
            if result.returncode == 3:
                history = [
                    (row["version"], row["state"], row["size"]) for row in pool.query_checked("history", address)
                ]
                print(f"round {round_index}: put printed {put.stdout.decode().strip()[:90]}; history: {history}")
                return (
                    f"expected the value that `put --if-absent` saved after the purge had removed the old one; got exit code 3, "
                    f"because the same `rm --purge` (exit code {purge.returncode}) also purged the new value"
                )
            if result.stdout != NEW_VALUE:
                raise RuntimeError(f"get failed: {result.stderr}")


def test_purge_applies_twice(is_control):
    violation = check_purge(is_control)
    assert not violation, violation
