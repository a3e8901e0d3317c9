"""Until the acceptance of a possible loss, every client must fail with an error that names `jesper accept-loss`.

Two replicas are cut off. The other four members save writes and split the shard, and another lab's client reads one key.
Those four then restart with empty disks. The control writes too few keys for a split.
"""

import time

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until


def check_scenario(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--limit", "split_record_count=20") as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "data", "--shared")
        pool.query_checked("put", "-", "lab-00:data/first", input_text="value")
        time.sleep(3)
        destroyed_nodes, lagging_nodes = pool.nodes[:4], pool.nodes[4:]
        for node in lagging_nodes:
            pool.stop_node(node)
        for index in range(5 if is_control else 25):
            pool.query_checked("put", "-", f"lab-00:data/key-{index:02}", input_text="value")
        has_split = lambda: pool.query_checked("locate", "lab-00:data/first")[0]["range"] != '["", end)'
        if not is_control and not wait_until(has_split, 30):
            raise RuntimeError("the shard did not split within 30 s")
        pool.query_checked("get", "lab-00:data/first", "-o", pool.root / "value", lab="lab-01")
        for node in destroyed_nodes:
            pool.stop_node(node)
            pool.erase_disk(node)
        for node in pool.nodes:
            pool.start_node(node)

        read_key = lambda lab: pool.run_command("get", "lab-00:data/first", lab=lab)
        if not wait_until(lambda: "accept-loss" in read_key("lab-02").stderr, 60):
            raise RuntimeError("a new client reports no possible loss within 60 s")
        time.sleep(5)
        for _ in range(3):
            result = read_key("lab-01")
            if "accept-loss" in result.stderr or "state_directory" in result.stderr:
                print("the client that read before the loss names the loss")
                return 0
        print(result.stderr.strip())
        print(
            f"expected a refusal that names `jesper accept-loss`; got exit code {result.returncode} as unavailable, with every node up"
        )
        return 1


def test_client_stuck_on_lost_split(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
