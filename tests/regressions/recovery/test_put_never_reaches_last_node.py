"""Of a lab's 22 nodes, only the last two in failover order still answer. All five replicas are up.

One of the two takes over, so a put must succeed. With --control the other 20 refuse connections instead of staying silent.
"""

import time

from regressions.harness.network_faults import drop_incoming_packets
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

NODE_COUNT, RUNNING_NODE_COUNT, RECOVERY_SECONDS, ADDRESS = 22, 2, 60, "lab-00:data/0099"


def check_progress(is_control):
    with Pool(
        "--labs", 12, "--nodes-per-lab", 1, "--first-lab-nodes", NODE_COUNT, "--limit=split_record_count=60"
    ) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        source = pool.root / "source"
        source.mkdir()
        for index in range(100):
            (source / f"{index:04}").write_text("value")
        pool.run_checked("sync", source, "lab-00:data/")
        time.sleep(10)

        def try_put():
            return pool.run_command("put", "-", ADDRESS, input_text="value").returncode == 0

        def get_writer():
            return pool.query_json("locate", ADDRESS)[0]["writer"]

        stopped_nodes = []
        while len(stopped_nodes) < NODE_COUNT - RUNNING_NODE_COUNT:
            stopped_nodes.append(get_writer())
            pool.stop_node(stopped_nodes[-1])
            if measure_wait(try_put, 30) is None:
                raise RuntimeError(f"no put is saved after {len(stopped_nodes)} nodes were killed")
        if not is_control:
            drop_incoming_packets(pool, stopped_nodes)
        if measure_wait(try_put, RECOVERY_SECONDS) is not None:
            return None
        return (
            f"expected a saved put, because five replicas and the writer {get_writer()} are up; "
            f"got exit code 4 for every put in {RECOVERY_SECONDS} s"
        )


def test_put_never_reaches_last_node(is_control):
    violation = check_progress(is_control)
    assert not violation, violation
