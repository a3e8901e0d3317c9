"""The two nodes of an owner reach all replicas and clients, but not each other, while a client keeps writing.

One of them must remain the writer, and the other must take over when that one crashes. With --control they stay connected.
"""

import time

import jesper

from regressions.harness.network_faults import enable_firewall, partition_nodes
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

ADDRESS, PARTITION_SECONDS, MAX_TERM_COUNT = "lab-00:data/key", 45, 20


def test_separated_writers_depose_each_other(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--first-lab-nodes", 2) as pool:
        enable_firewall(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        client = jesper.Client(str(pool.get_config()), timeout=60)
        nodes = pool.list_lab_nodes("lab-00")
        count_terms = lambda: sum(pool.get_metrics(node)["started_terms_total"] for node in nodes)
        initial_count = count_terms()
        if not is_control:
            partition_nodes(pool, nodes[:1], nodes[1:])
        deadline = time.monotonic() + PARTITION_SECONDS
        while time.monotonic() < deadline:
            client.put(ADDRESS, b"value")
            time.sleep(0.02)
        term_count = count_terms() - initial_count
        print(f"{term_count} terms were started")
        assert term_count <= MAX_TERM_COUNT
        pool.stop_node(pool.locate_key(ADDRESS)["writer"] or nodes[0])
        is_writable = lambda: pool.run_command("put", "-", ADDRESS, input_text="after").returncode == 0
        assert measure_wait(is_writable, 60) is not None, "the other node did not take over"
