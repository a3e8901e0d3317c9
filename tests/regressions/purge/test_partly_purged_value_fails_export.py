"""Kills `rm --purge` of a large value that a snapshot lists, and exports the snapshot."""

import os
import subprocess
import time

from regressions.harness.pool import Pool
from regressions.harness.support import MIB, describe_result


def check_export(is_control):
    with Pool(is_json=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared")
        pool.run_checked("put", "-", "lab-00:raw/table", input_text="small value")
        source = pool.root / "scan"
        source.write_bytes(os.urandom(3 * MIB))
        for attempt in range(60):
            address, name = f"lab-00:raw/scan-{attempt}", f"paper-{attempt}"
            pool.run_checked("put", source, address)
            pool.run_checked("snapshot", "create", name)
            start = time.monotonic()
            purge = pool.start_command("rm", "--purge", address, stdout=subprocess.DEVNULL, stderr=None)
            if attempt == 0:
                purge.wait()
                duration = time.monotonic() - start
                if is_control:
                    break
                continue
            time.sleep(duration * (0.4 + 0.05 * (attempt % 14)))
            purge.kill()
            purge.wait()
            time.sleep(0.3)
            read = pool.run_command("get", address, "--snapshot", name, "-o", pool.root / "copy")
            states = {row["version"]: row["state"] for row in pool.query_checked("history", address)}
            if read.returncode != 0 and states[1] == "live":
                print(f"attempt {attempt}: history gives {states}; get --snapshot gives {describe_result(read)}")
                break
            pool.run_command("rm", "--purge", address)
        else:
            print("no kill left a version that is retained but lacks chunks")
        export = pool.run_command(
            "snapshot", "export", name, "--owner", "lab-00", "-o", pool.root / "export", lab="lab-01"
        )
        if export.returncode != 0:
            return f"expected an export with the other values; got {describe_result(export)}"
        pool.run_checked("snapshot", "verify", pool.root / "export", "--pool", pool.directory / "pool.toml")
    return None


def test_partly_purged_value_fails_export(is_control):
    violation = check_export(is_control)
    assert not violation, violation
