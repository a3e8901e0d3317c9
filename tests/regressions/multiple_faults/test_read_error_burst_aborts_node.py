"""All reads of the writer's main thread fail with EIO for 4 s, while it needs its spill file or its log.

No byte is damaged, so the node must keep running and quarantine nothing. With --control the reads do not fail.
"""

import signal
import time

import jesper

from regressions.harness.disk_faults import inject_fault
from regressions.harness.pool import Pool
from regressions.harness.support import require_within

ADDRESS, WRITER = "lab-00:data/0", "lab-00.n00"


def check_read_error_burst(pool, is_control, cause_reads):
    try:
        tracer = None if is_control else inject_fault(pool, WRITER, "jesper", "pread64,preadv2", "error=EIO")
        cause_reads()
        time.sleep(3)
    finally:
        assert pool.processes[WRITER].poll() is None, f"{WRITER} has stopped: {pool.read_log(WRITER)[-400:]}"
    if tracer:
        tracer.terminate()
        tracer.wait()
    pool.save_value(ADDRESS, "after", timeout="60s")
    assert not (pool.get_data_directory(WRITER) / "damaged").exists(), f"the store of {WRITER} is marked as damaged"


def put_values(pool, value_count):
    client = jesper.Client(str(pool.get_config()), timeout=60)
    for index in range(value_count):
        client.put(f"lab-00:data/{index}", b"value")


def test_read_error_burst_aborts_node(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--limit=split_record_count=10") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
        put_values(pool, 15)
        require_within(lambda: pool.locate_key(ADDRESS)["range"] != '["", end)', 60, "a split")
        check_read_error_burst(pool, is_control, lambda: pool.put_value(ADDRESS, "during", timeout="2s"))


def test_read_error_burst_quarantines_node(is_control):
    with Pool() as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
        reader_config = pool.create_client("lab-00")
        pool.save_value(ADDRESS, "before", config=reader_config, timeout="60s")
        pool.stop_node(pool.nodes[1], signal.SIGTERM)
        put_values(pool, 700)

        def present_old_heads():
            pool.start_node(pool.nodes[1])
            pool.put_value(ADDRESS, "during", config=reader_config, timeout="2s")

        time.sleep(2)
        check_read_error_burst(pool, is_control, present_old_heads)
