"""A lab grows to many shards by splits, and then each of its nodes restarts in turn. The control leaves out the restarts."""

import signal

import jesper

from regressions.harness.pool import Pool
from regressions.harness.support import require_within, wait_until

RECORD_COUNT, MIN_SHARD_COUNT, MAX_COPIES_PER_RECORD = 4000, 16, 2.2


def test_restart_copies_whole_index(is_control):
    layout = ("--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=6", "--limit=split_record_count=250")
    with Pool(*layout, timeout="60s") as pool:
        nodes = pool.list_lab_nodes("lab-00")

        def sum_metric(name):
            return sum(pool.get_metrics(node).get(name, 0) for node in nodes)

        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=60)
        client.create_namespace("data", shared=True)
        for start in range(0, RECORD_COUNT, 500):
            client.put_many([(f"lab-00:data/{index:05}", b"v") for index in range(start, start + 500)])
        require_within(lambda: sum_metric("writer_shards") >= MIN_SHARD_COUNT, 120, "the splits")
        for node in [] if is_control else nodes:
            pool.stop_node(node, signal.SIGTERM)
            pool.start_node(node)
            pool.wait_until_healthy()
        assert wait_until(
            lambda: RECORD_COUNT <= sum_metric("live_records") <= MAX_COPIES_PER_RECORD * RECORD_COUNT, 90
        ), f"the owner's nodes index {sum_metric('live_records')} copies of {RECORD_COUNT} records"
