"""Only `evidence resume` may end a fork, also if the probe of `repair --force` times out."""

import signal
import time

from regressions.harness.pool import Pool
from regressions.harness.support import require, require_within
from regressions.harness.traces import fork_shard

ADDRESS = "lab-00:data/key"
# Between one and two command timeouts: the probe has timed out, and the repair request is still being retried.
PAUSE_SECONDS = 16


def test_repair_ends_fork_after_outage(is_control):
    """A forked shard's members pause during the probe. --control pauses no node."""
    with Pool("--labs=9", "--nodes-per-lab=1") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
        pool.save_value(ADDRESS, "value")
        location = pool.locate_key(ADDRESS)
        paused_nodes = [] if is_control else [*location["replicas"], location["writer"]]
        require(fork_shard(pool, 0, "data", "other"), "the fork caused no evidence")
        require_within(lambda: pool.get_value(ADDRESS, None)[0] == 7, 60, "the fork to stop the shard")
        pool.signal_nodes(paused_nodes, signal.SIGSTOP)
        process = pool.start_command("repair", "--force", timeout="10s")
        time.sleep(PAUSE_SECONDS)
        pool.signal_nodes(paused_nodes, signal.SIGCONT)
        print(process.communicate(), process.returncode)
        time.sleep(3)
        exit_code, text = pool.get_value(ADDRESS, None, "20s")
        assert exit_code == 7, f"expected exit code 7 from `get`, got {exit_code}: {text}"
