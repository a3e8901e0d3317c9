"""All nodes return from copies of their files. The replicas' copies precede a split, and the owner's follows it.

The range must serve again after `repair --force` and `accept-loss`. With --control the shard does not split.
"""

import shutil
import signal
import subprocess
import time

from regressions.harness.pool import Pool
from regressions.harness.store_position import forget_store_positions
from regressions.harness.support import measure_wait, write_files


def create_backups(pool, nodes):
    pool.signal_nodes(nodes, signal.SIGSTOP)
    for node in nodes:
        subprocess.run(["cp", "-a", "--sparse=always", pool.get_data_directory(node), pool.root / node], check=True)
    pool.signal_nodes(nodes, signal.SIGCONT)


def test_restored_pool_stuck_after_split(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", f"--limit=split_record_count={4000 if is_control else 40}") as pool:
        owner, *replicas = pool.nodes
        pool.start_all()
        pool.run_checked("namespace", "create", "data")
        write_files(pool.root / "source", {f"file-{index}": "value" for index in range(30)})
        pool.run_checked("sync", "source", "lab-00:data/early/")
        time.sleep(22)
        create_backups(pool, replicas)
        pool.run_checked("sync", "source", "lab-00:data/late/")
        time.sleep(3)
        create_backups(pool, [owner])
        pool.stop_nodes(pool.processes)
        for node in pool.nodes:
            shutil.rmtree(pool.get_data_directory(node))
            shutil.move(pool.root / node, pool.get_data_directory(node))
        forget_store_positions(pool, pool.nodes)
        pool.start_nodes(pool.nodes)

        def repair_and_read():
            for command in (["repair", "--force"], ["accept-loss"]):
                pool.run_command(*command, config=pool.create_client("lab-00"))
            return pool.get_value("lab-00:data/early/file-0", pool.create_client("lab-00")) == (0, "value")

        assert measure_wait(repair_and_read, 60) is not None, "a key that five replicas hold is unreadable"
        incarnation_counts = [pool.read_log(node).count("rejoining as a learner") for node in replicas]
        assert max(incarnation_counts) <= 1, f"the replicas took {incarnation_counts} new incarnations"
