"""A range that may have lost saved writes must be refused until its owner accepts the loss."""

import pytest
from botocore.exceptions import ClientError

from support import Pool, expect_error, list_keys, read_object
from test_outage import locate_key, pause_nodes, wait_until


def test_requests_that_depend_on_a_possible_loss_fail_until_it_is_accepted(tmp_path):
    pool = Pool("possible-loss", tmp_path / "pool", "--labs=9", "--limit=repair_grace_ms=15s")
    with pool, pool.start_gateway() as gateway:
        s3 = gateway.create_client(retries={"total_max_attempts": 1})
        pool.run_command("namespace", "create", "data")
        pool.run_command("put", "-", "lab-00:data/old", stdin=b"old")
        destroyed = locate_key(pool, "old")["replicas"][:3]

        def has_five_copies():
            return pool.read_rows("status", "--lab=lab-00")[0]["copy_counts"] == {"5": 1}

        with pause_nodes(pool, destroyed):
            for node in destroyed:
                pool.run_command(
                    "node", "retire", node, "--force", "--lab-dir", pool.directory / node.split(".")[0]
                )
            wait_until(has_five_copies)

        for send_request in [
            lambda: s3.get_object(Bucket="data", Key="old"),
            lambda: s3.get_object(Bucket="data", Key="absent"),
            lambda: s3.list_objects_v2(Bucket="data"),
            lambda: s3.put_object(Bucket="data", Key="absent", IfNoneMatch="*"),
            lambda: s3.copy_object(Bucket="data", Key="copy", CopySource="data/old"),
            lambda: s3.get_object(Bucket="absent", Key="absent"),
        ]:
            with pytest.raises(ClientError, match=r"ServiceUnavailable.*jesper accept-loss"):
                send_request()
        s3.put_object(Bucket="data", Key="new", Body=b"new")
        assert read_object(s3, {"Bucket": "data", "Key": "new"}) == b"new"

        pool.run_command("accept-loss")
        assert list_keys(s3, "data") == ["new", "old"]
        with expect_error(404, "NoSuchKey"):
            s3.get_object(Bucket="data", Key="absent")
