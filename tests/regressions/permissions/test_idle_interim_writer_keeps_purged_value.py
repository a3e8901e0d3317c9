"""The writer restarts just after a put. The lab's other node takes over meanwhile, and gets no write. A purge follows.

The control leaves out the restart.
"""

import signal
import time

from regressions.harness.disk_faults import count_occurrences
from regressions.harness.pool import Pool
from regressions.harness.support import require_within, wait_until

ADDRESS, VALUE = "lab-00:data/key", "confidential-value-0123456789"


def test_idle_interim_writer_keeps_purged_value(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=2", timeout="60s") as pool:

        def count_terms(node):
            return pool.get_metrics(node).get("started_terms_total", 0)

        def list_holders():
            return [node for node in pool.nodes if count_occurrences(pool, node, VALUE.encode())]

        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        time.sleep(3)
        writer = pool.locate_key(ADDRESS)["writer"]
        (standby,) = set(pool.list_lab_nodes("lab-00")) - {writer}
        pool.save_value(ADDRESS, VALUE)
        if not is_control:
            term_count = count_terms(standby)
            pool.stop_node(writer, signal.SIGTERM)
            require_within(lambda: count_terms(standby) > term_count, 60, "the failover")
            pool.start_node(writer)
            require_within(lambda: count_terms(writer) > 0, 60, "the writer's return")
        pool.wait_until_healthy()
        time.sleep(10)
        pool.run_checked("rm", "--purge", ADDRESS)
        assert wait_until(lambda: not list_holders(), 60, 1), f"{list_holders()} keep the purged value"
