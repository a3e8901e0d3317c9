"""One node of lab-00 holds two owners' large groups, and its sibling almost nothing. The owner of the largest group is down.
The node must move the other group. `--control` stops the owner of the smaller group instead."""

import collections
import os
import time

from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait, write_files


def check_scenario(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=2", "--limit=split_byte_count=4MB") as pool:
        pool.start_all()
        owners = [f"lab-{index:02}" for index in range(1, 6)]

        def find_holder(owner):
            return next(node for node in pool.locate_key(f"{owner}:raw/run/0")["replicas"] if node.startswith("lab-00"))

        holders = {owner: find_holder(owner) for owner in owners}
        holder = collections.Counter(holders.values()).most_common(1)[0][0]
        (sibling,) = set(pool.list_lab_nodes("lab-00")) - {holder}
        large, small = [owner for owner in owners if holders[owner] == holder][:2]
        pool.stop_node(sibling)
        for owner, file_count in ((large, 160), (small, 110)):
            pool.run_checked("namespace", "create", "raw", lab=owner)
            write_files(pool.root / owner, {str(index): os.urandom(100_000) for index in range(file_count)})
            pool.run_checked("sync", owner, f"{owner}:raw/run", lab=owner)
        time.sleep(15)
        pool.stop_nodes(pool.list_lab_nodes(small if is_control else large))
        pool.start_node(sibling)
        seconds = measure_wait(lambda: sibling in (find_holder(large), find_holder(small)), 180, 2)
        print("seconds until a move:", seconds)
        if seconds is None:
            return f"{holder} still holds both groups (16 and 11 MB) after 180 s, and {sibling} no data"


def test_balancer_repeats_unmovable_group(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
