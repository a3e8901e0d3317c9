"""Renames an S3 object and a file from `sync` with fsspec, and compares their attributes."""

import gzip
import os

import fsspec

from regressions.harness.pool import Pool
from regressions.harness.s3 import start_s3_client


def check_move(is_control):
    with Pool(is_json=False) as pool:
        pool.start_all()
        _, s3 = start_s3_client(pool)
        s3.create_bucket(Bucket="raw")
        s3.put_object(
            Bucket="raw", Key="old.csv", Body=gzip.compress(b"1,2"), ContentType="text/csv", ContentEncoding="gzip"
        )
        script = pool.root / "source" / "run.sh"
        script.parent.mkdir()
        script.write_text("true\n")
        script.chmod(0o755)
        os.utime(script, (10**9, 10**9))
        pool.run_checked("sync", script.parent, "lab-00:raw/old")

        if is_control:
            for old_key, new_key in [("old.csv", "new.csv"), ("old/run.sh", "new/run.sh")]:
                s3.copy_object(Bucket="raw", Key=new_key, CopySource=f"raw/{old_key}")
        else:
            file_system = fsspec.filesystem("jesper", config=str(pool.get_config()))
            file_system.mv("lab-00:raw/old.csv", "lab-00:raw/new.csv")
            file_system.mv("lab-00:raw/old/run.sh", "lab-00:raw/new/run.sh")

        head = s3.head_object(Bucket="raw", Key="new.csv")
        pool.run_checked("sync", "lab-00:raw/new", pool.root / "copy")
        status = (pool.root / "copy/run.sh").stat()
        expected = {"type": "text/csv", "encoding": "gzip", "is_executable": True, "modified": 10**9}
        actual = {
            "type": head.get("ContentType"),
            "encoding": head.get("ContentEncoding"),
            "is_executable": bool(status.st_mode & 0o100),
            "modified": int(status.st_mtime),
        }
        return None if actual == expected else f"expected {expected}; got {actual}"


def test_move_drops_system_metadata(is_control):
    violation = check_move(is_control)
    assert not violation, violation
