"""An abort cancels a delayed manifest and purges its chunks. A possible loss undoes only the cancellation.

The control keeps the two surviving replicas up, so the possible loss loses no write.
"""

from regressions.harness.network_faults import heal_partitions
from regressions.harness.possible_loss import erase_disks_and_accept_loss
from regressions.harness.support import describe_result
from regressions.multiple_faults.test_retried_completion_confirms_lost_chunks import (
    ADDRESS,
    start_client,
    start_delayed_completion,
    start_pool,
    start_upload,
    upload_part,
)


def test_lost_cancellation_confirms_purged_chunks(is_control):
    with start_pool(has_separate_replicas=True) as pool:
        client, upload = start_upload(pool)
        completion = upload_part(client, upload)
        other_client = start_client(pool)
        pool.wait_until_healthy()
        replicas = pool.locate_key(ADDRESS)["replicas"]
        call = start_delayed_completion(pool, client, completion)
        if not is_control:
            pool.stop_nodes(replicas[:2])
        other_client.abort_multipart_upload(**upload)
        erase_disks_and_accept_loss(pool, replicas[2:])
        heal_partitions()

        response = call.result()
        assert response[0] != 200, f"expected an error for an aborted upload; got {response}"
        result = pool.run_command("get", ADDRESS, config=pool.create_client("lab-00"), is_json=False)
        assert result.stdout == b"readable", f"expected the previous value; got {describe_result(result)}"
