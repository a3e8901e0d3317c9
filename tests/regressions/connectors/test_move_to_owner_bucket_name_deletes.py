"""`rclone move` from `raw` to `lab-00.raw`, which are one namespace, must keep the objects. `--control` moves to `lab-00.other`."""

import os
import subprocess

from regressions.harness.pool import Pool
from regressions.harness.s3 import ACCESS_KEY, SECRET_KEY, Gateway


def check_scenario(is_control):
    with Pool() as pool:
        pool.start_all()
        for namespace in ("raw", "other"):
            pool.run_checked("namespace", "create", namespace, "--shared")
        keys = ["run/a", "run/b"]
        for key in keys:
            pool.save_value(f"lab-00:raw/{key}", "value")
        settings = {
            "TYPE": "s3",
            "PROVIDER": "Other",
            "ENDPOINT": Gateway(pool).endpoint,
            "ACL": "bucket-owner-full-control",
        }
        settings |= {"ACCESS_KEY_ID": ACCESS_KEY, "SECRET_ACCESS_KEY": SECRET_KEY}
        environment = {f"RCLONE_CONFIG_JESPER_{name}": value for name, value in settings.items()}
        environment |= {"PATH": os.environ["PATH"], "HOME": str(pool.root), "AWS_EC2_METADATA_DISABLED": "true"}
        command = ["rclone", "-q", "move", "jesper:raw/run", f"jesper:lab-00.{'other' if is_control else 'raw'}/run"]
        exit_code = subprocess.run(command, env=environment, timeout=120).returncode
        live_keys = [row["key"] for row in pool.query_checked("ls", "lab-00:raw/")]
        if live_keys != keys:
            return f"expected {keys} in raw; got {live_keys}, and rclone's exit code is {exit_code}"


def test_move_to_owner_bucket_name_deletes(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
