"""In a snapshot of all namespaces, a mistyped namespace must not be an empty bucket, from which `rclone sync` would
empty its destination. With `--control` the snapshot covers one namespace.
"""

from botocore.handlers import validate_bucket_name

from regressions.harness.pool import Pool
from regressions.harness.s3 import Gateway, call_s3


def test_snapshot_bucket_of_absent_namespace_is_empty(is_control):
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "scans")
        pool.save_value("lab-00:scans/a", "scan")
        pool.run_checked("snapshot", "create", "v1", *["--namespace=scans"] * is_control)
        s3 = Gateway(pool).create_client(parameter_validation=False)
        s3.meta.events.unregister("before-parameter-build.s3", validate_bucket_name)
        assert s3.list_objects_v2(Bucket="scans@v1")["KeyCount"] == 1
        assert call_s3(s3.list_objects_v2, Bucket="scan@v1")[:2] == (404, "NoSuchBucket")
        assert call_s3(s3.head_bucket, Bucket="scan@v1")[0] == 404
        assert "namespace" in pool.run_command("ls", "lab-00:scan@v1/").stderr
