"""After 13 moves to one lab, waits until the shard is older than its move delay of 32 s, restarts the other nodes one at a
time, and replaces a replica's disk. With `--control` no node restarts."""

import shutil
import signal
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait, require, wait_until


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="each process measures the delay from its own start", strict=False)
def test_restart_repeats_move_delay(is_control):
    with Pool("--labs", "7", "--nodes-per-lab", "1", timeout="3s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data")

        def locate_shard():
            return (pool.query_json("locate", "lab-00:data/key") or [{}])[0]

        node = locate_shard()["replicas"][0]

        def replace_disk():
            """Returns the seconds until the shard has a successor."""
            shard, data_directory = locate_shard()["shard"], pool.get_node_directory(node) / "data"
            pool.stop_node(node)
            shutil.rmtree(data_directory)
            data_directory.mkdir(mode=0o700)
            pool.run_checked("node", "replace-disk", "--dir", data_directory.parent)
            pool.start_node(node)
            seconds = measure_wait(lambda: locate_shard().get("shard", shard) != shard, 90)
            require(seconds is not None and wait_until(pool.is_healthy, 60), "the repair has not finished")
            return seconds

        print([replace_disk() for _ in range(13)])
        time.sleep(36)
        for other_node in [] if is_control else pool.nodes:
            pool.stop_node(other_node, signal.SIGTERM)
            pool.start_node(other_node)
            require(wait_until(pool.is_healthy, 20), f"the pool is not healthy after the restart of {other_node}")
        seconds = replace_disk()
        print(f"the last repair took {seconds} s")
        assert seconds <= 12, f"a shard that was older than its delay of 32 s had four replicas for {seconds} s"
