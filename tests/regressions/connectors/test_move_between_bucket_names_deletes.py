"""An S3 move from `lab-00.raw` to `raw`, which are one namespace, must keep the objects. `--control` moves to another bucket."""

import os
import subprocess

import s3fs

from regressions.harness.pool import Pool
from regressions.harness.s3 import ACCESS_KEY, SECRET_KEY, Gateway


def check_scenario(is_control):
    with Pool() as pool:
        pool.start_all()
        for namespace in ("raw", "other"):
            pool.run_checked("namespace", "create", namespace, "--shared")
        keys = ["rclone/a", "rclone/b", "s3fs/a"]
        for key in keys:
            pool.save_value(f"lab-00:raw/{key}", "value")
        endpoint, destination = Gateway(pool).endpoint, "other" if is_control else "raw"
        settings = {"TYPE": "s3", "PROVIDER": "Other", "ENDPOINT": endpoint, "ACL": "bucket-owner-full-control"}
        settings |= {"ACCESS_KEY_ID": ACCESS_KEY, "SECRET_ACCESS_KEY": SECRET_KEY}
        environment = {f"RCLONE_CONFIG_JESPER_{name}": value for name, value in settings.items()}
        environment |= {"PATH": os.environ["PATH"], "HOME": str(pool.root)}
        command = ["rclone", "-q", "move", "jesper:lab-00.raw/rclone", f"jesper:{destination}/rclone"]
        exit_code = subprocess.run(command, env=environment, timeout=120).returncode
        filesystem = s3fs.S3FileSystem(key=ACCESS_KEY, secret=SECRET_KEY, endpoint_url=endpoint)
        try:
            filesystem.mv("lab-00.raw/s3fs/a", f"{destination}/s3fs/a")
        except OSError as error:
            print(f"s3fs raised {error!r}")
        live_keys = [row["key"] for row in pool.query_checked("ls", f"lab-00:{destination}/")]
        if live_keys != keys:
            return f"expected {keys} in {destination}; got {live_keys}, and rclone's exit code is {exit_code}"
        return None


def test_move_between_bucket_names_deletes(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
