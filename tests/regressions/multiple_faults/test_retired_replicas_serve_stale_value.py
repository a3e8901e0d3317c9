"""Four replicas that were retired with --force start again. A new client must not get their old value as current.

With `is_connected`, the network stays intact and the client reads while the replicas start.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from regressions.harness.membership import retire_node
from regressions.harness.network_faults import CLIENT_GROUP_ID, block_connections, enable_firewall, partition_nodes
from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

ADDRESS = "lab-00:data/key"


def check_retired_replicas(is_control, is_connected=False):
    with Pool("--labs", 12, "--limit=repair_grace_ms=15s") as pool:
        enable_firewall(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.save_value(ADDRESS, "old")
        retired = pool.locate_key(ADDRESS)["replicas"][:4]
        time.sleep(3)
        pool.stop_nodes(retired)
        for node in retired:
            # In production, a node's directory is on its own machine, where the command cannot update it.
            pool.get_node_directory(node).rename(pool.root / node)
            retire_node(pool, node)
            (pool.root / node).rename(pool.get_node_directory(node))
        require(
            wait_until(
                lambda: (
                    pool.run_command("accept-loss").returncode == 0
                    and pool.get_value(ADDRESS, pool.create_client("lab-00")) == (0, "old")
                ),
                60,
            ),
            "no repair in 60 s",
        )
        pool.save_value(ADDRESS, "new")
        others = [node for node in pool.nodes if node not in retired]
        reader_lab = retired[0].split(".")[0]
        if is_connected:

            def read_repeatedly(_):
                deadline, answers = time.monotonic() + 4, []
                while time.monotonic() < deadline:
                    answers.append(pool.get_value(ADDRESS, configs.pop()))
                return answers

            configs = [pool.create_client(reader_lab) for _ in range(2000)]
            with ThreadPoolExecutor() as executor:
                results = executor.map(read_repeatedly, range(3))
                time.sleep(0.5)
                pool.start_nodes([] if is_control else retired)
                answers = [answer for result in results for answer in result]
        else:
            if not is_control:
                partition_nodes(pool, retired, others)
                block_connections(pool, [CLIENT_GROUP_ID], others)
            pool.start_nodes(retired)
            time.sleep(5)
            answers = [
                pool.get_value(ADDRESS, pool.create_client(reader_lab), "10s", CLIENT_GROUP_ID) for _ in range(3)
            ]
        print({answer: answers.count(answer) for answer in set(answers)})
        if (0, "old") in answers:
            return f"expected 'new' or a refusal, got 'old' with exit code 0 in {answers.count((0, 'old'))} of {len(answers)} reads"


def test_retired_replicas_serve_stale_value(is_control):
    violation = check_retired_replicas(is_control)
    assert not violation, violation


def test_starting_retired_replicas_serve_stale_value(is_control):
    violation = check_retired_replicas(is_control, is_connected=True)
    assert not violation, violation
