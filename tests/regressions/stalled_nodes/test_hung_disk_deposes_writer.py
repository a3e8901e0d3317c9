"""The disk of an owner's node that writes no shard hangs. The lab then grows, and that node is given a group.

Nothing else fails: the writer, a third node of the owner and all replicas stay healthy. With --control the disk does not hang.
"""

import time

import jesper

from regressions.harness.disk_faults import hang_disk
from regressions.harness.network_faults import drop_incoming_packets
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

KEY_COUNT, BATCH_SIZE, OUTAGE_SECONDS = 1000, 20, 70


def check_progress(is_control):
    with Pool("--labs", 7, "--nodes-per-lab", 1, "--first-lab-nodes", 3, "--limit", "split_record_count=50") as pool:
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=8)
        client.create_namespace("data", shared=True)
        writer = pool.locate_key("lab-00:data/000")["writer"]
        hung_node = next(node for node in pool.list_lab_nodes("lab-00") if node != writer)
        if not is_control:
            hang_disk(pool, hung_node)
        errors = []

        def put_batch(start):
            try:
                client.put_many(
                    [
                        (f"lab-00:data/{index * 7919 % KEY_COUNT:03}", b"value")
                        for index in range(start, start + BATCH_SIZE)
                    ]
                )
                return True
            except jesper.JesperError as error:
                errors.append(error)
                return False

        for start in range(0, 4 * KEY_COUNT, BATCH_SIZE):
            time.sleep(0.1)
            if measure_wait(lambda: put_batch(start), OUTAGE_SECONDS) is None:
                break
        else:
            return None
        print(f"{errors[-1]}\nstatus: {pool.get_status()['health']} {pool.describe_problems()}")
        drop_incoming_packets(pool, [hung_node])
        pool.processes[hung_node].kill()
        print(
            f"after {hung_node} was killed, the batch was saved within {measure_wait(lambda: put_batch(start), 20)} s"
        )
        return (
            f"expected saved puts, because the writer {writer} and all replicas are healthy; got none for some keys in "
            f"{OUTAGE_SECONDS} s while the disk of {hung_node} hung"
        )


def test_hung_disk_deposes_writer(is_control):
    violation = check_progress(is_control)
    assert not violation, violation
