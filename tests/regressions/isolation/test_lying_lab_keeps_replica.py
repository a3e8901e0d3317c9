"""All 20 nodes of one lab drop values. A replica that has failed its audits must be replaced within 40 s."""

import time

from regressions.harness.pool import Pool
from regressions.harness.support import require
from regressions.harness.traces import replay_trace

MAX_REPLACEMENT_SECONDS = 40
MAX_RUN_SECONDS = 165


def check_replacement(is_control):
    deadline = time.monotonic() + MAX_RUN_SECONDS
    with Pool(
        "--labs",
        7,
        "--nodes-per-lab",
        1,
        "--first-lab-nodes",
        3 if is_control else 20,
        "--limit",
        "audit_interval_ms=50",
    ) as pool:
        pool.start_all(dict.fromkeys(pool.list_lab_nodes("lab-00"), "dropped-values"))

        def find_liar(owner):
            replicas = pool.locate_key(f"{owner}:data/key")["replicas"]
            return next((node for node in replicas if node.startswith("lab-00.")), None)

        owner_index = next(index for index in range(1, 7) if find_liar(f"lab-{index:02}"))
        owner = f"lab-{owner_index:02}"
        replay_trace(
            pool,
            (
                {
                    "op": "put",
                    "lab": owner_index,
                    "namespace": "data",
                    "key": f"key-{index}",
                    "size": 16,
                    "seed": index,
                    "at_us": index * 1000,
                }
                for index in range(1500)
            ),
        )
        liar, failed_at, move_count = find_liar(owner), None, 0
        while liar:
            require(time.monotonic() < deadline, f"no result after {move_count} moves")
            time.sleep(0.3)
            if (current := find_liar(owner)) != liar:
                move_count += 1
                print(f"move {move_count}: {liar} -> {current}", failed_at and round(time.monotonic() - failed_at, 1))
                liar, failed_at = current, None
            elif failed_at is None:
                auditors = [
                    node for node in pool.nodes if f'failed a storage audit node="{liar}"' in pool.read_log(node)
                ]
                failed_at = time.monotonic() if len(auditors) >= 3 else None
            elif time.monotonic() - failed_at > MAX_REPLACEMENT_SECONDS:
                print(pool.get_status()["copy_counts"])
                return (
                    f"expected the replacement of {liar} after three failed audits, got none in "
                    f"{MAX_REPLACEMENT_SECONDS} s, after {move_count} moves to other nodes of the same lab"
                )


def test_lying_lab_keeps_replica(is_control):
    violation = check_replacement(is_control)
    assert not violation, violation
