"""The writer of several idle shards crashes in a lab whose link to other labs has 10 Mbit/s.

The other node needs about 2 MB of index per shard, which takes 2 s each. With --control the link has 100 Mbit/s.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import jesper
import pytest

from regressions.harness.network_faults import change_lab_bandwidth, limit_lab_bandwidth
from regressions.harness.pool import Pool

PREFIX_COUNT, RECORDS_PER_PREFIX, OUTAGE_SECONDS = 7, 8000, 80
# After late splits, the other node holds 17,000 records in two shards of its own. 3,000 more are a margin.
MIN_MISSING_RECORD_COUNT = 36_000


class IndexAlreadyCopied(Exception):
    """An earlier change of the writer has left the index on both nodes."""


def format_address(prefix_index, record_index):
    return f"lab-00:data/{prefix_index:03}/" + f"{record_index:06}".ljust(40, "x")


def check_pool(is_control):
    layout = ("--labs", 6, "--nodes-per-lab", 1, "--first-lab-nodes", 2, "--limit", "split_record_count=15000")
    with Pool(*layout) as pool:
        limit_lab_bandwidth(pool, "lab-00", 2000)
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=30)
        client.create_namespace("data", shared=True)
        for prefix_index in range(PREFIX_COUNT):
            for start in range(0, RECORDS_PER_PREFIX, 1000):
                client.put_many([(format_address(prefix_index, index), b"v") for index in range(start, start + 1000)])
                # A shard must split before it reaches 20,000 updates, at which it gets a standby.
                time.sleep(0.3)
        time.sleep(12)
        addresses = [format_address(index, RECORDS_PER_PREFIX // 2) for index in range(PREFIX_COUNT)]
        writers = [pool.locate_key(address)["writer"] for address in addresses]
        writer = max(writers, key=writers.count)
        (successor,) = [node for node in pool.list_lab_nodes("lab-00") if node != writer]
        print(f"{writer} writes {pool.get_metrics(writer)['writer_shards']:.0f} shards")
        change_lab_bandwidth(100 if is_control else 10)
        first_metrics = pool.get_metrics(successor)
        if PREFIX_COUNT * RECORDS_PER_PREFIX - first_metrics["live_records"] < MIN_MISSING_RECORD_COUNT:
            raise IndexAlreadyCopied
        pool.stop_node(writer)
        start_time = time.monotonic()
        put_value = lambda address: pool.run_command("put", "-", address, input_text="after", timeout="5s").returncode
        while addresses and time.monotonic() - start_time < OUTAGE_SECONDS:
            with ThreadPoolExecutor(PREFIX_COUNT) as executor:
                addresses = [address for address, code in zip(addresses, executor.map(put_value, addresses)) if code]
        metrics = pool.get_metrics(successor)
        received, imported = [
            (metrics[name] - first_metrics[name]) / 1e6
            for name in ("network_received_bytes_total", "transferred_bytes_total")
        ]
        summary = f"after {time.monotonic() - start_time:.0f} s, {successor} has received {received:.1f} MB and imported {imported:.1f} MB"
        if not addresses:
            print(summary)
            return None
        return f"expected a failover within {OUTAGE_SECONDS} s; got {len(addresses)} of {PREFIX_COUNT} keys unwritable: {summary}"


def check_failover(is_control):
    for _ in range(2):
        try:
            return check_pool(is_control)
        except IndexAlreadyCopied:
            subprocess.run("tc qdisc del dev lo root && nft delete table inet shaping", shell=True, check=True)
    raise RuntimeError("in each pool, the other node already had the index")


@pytest.mark.xfail(reason="open bug that depends on timing", strict=False)
def test_index_fetch_livelock(is_control):
    violation = check_failover(is_control)
    assert not violation, violation
