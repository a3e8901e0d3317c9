"""An object that a gateway confirms must be readable through another gateway and after a restart.

One gateway deletes an empty bucket. Later, a second one that has used the bucket receives a PutObject.
`--control` restarts the second gateway before that request.
"""

import time

from regressions.harness.pool import Pool
from regressions.harness.s3 import Gateway, call_s3


def check_put(pool, is_control):
    first_s3, gateway = Gateway(pool).create_client(), Gateway(pool)
    first_s3.create_bucket(Bucket="scratch")
    gateway.create_client().list_objects_v2(Bucket="scratch")
    first_s3.delete_bucket(Bucket="scratch")
    time.sleep(30)
    if is_control:
        gateway.kill()
        gateway = Gateway(pool)
    target = {"Bucket": "scratch", "Key": "result.csv"}
    if call_s3(gateway.create_client().put_object, **target, Body=b"12.5")[0] != 200:
        return []
    gateway.kill()
    reads = [call_s3(s3.get_object, **target)[:2] for s3 in [first_s3, Gateway(pool).create_client()]]
    if all(status == 200 for status, _ in reads):
        return []
    return [
        f"expected a refused PutObject or a readable object; got 200, and then {reads} from the other and the restarted gateway"
    ]


def test_put_into_deleted_bucket(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_put(pool, is_control)
    assert not violation, violation
