"""A lab's only node restarts with a copy of its data directory from before the lab earned tier 1.

A put must not get "quota exceeded" then, and the earned quota's limit must apply afterwards. The control keeps the
directory. Native tasks need bubblewrap.
"""

import shutil
import signal
import subprocess

from regressions.harness.jobs import set_job_setting
from regressions.harness.pool import Pool
from regressions.harness.store_position import forget_store_positions
from regressions.harness.support import require_within, wait_until

LAYOUT = ["--labs=12", "--nodes-per-lab=1", "--min-requesters=1", "--tier=0,100KB,200", "--tier=1,1MB,1000"]
REFUSED_EXIT_CODE = 8


def test_old_disk_reports_false_quota(is_control):
    check_quota(is_control, restarts_before_recount=False)


def test_second_restart_keeps_old_tier(is_control):
    """The restored node first runs alone, so it restarts before it can count any receipt."""
    check_quota(is_control, restarts_before_recount=True)


def check_quota(is_control, restarts_before_recount):
    with Pool(*LAYOUT, timeout="60s") as pool:
        node, backup = pool.nodes[0], pool.root / "backup"
        set_job_setting(pool, node, "allow_native", "true")
        pool.start_all()
        pool.stop_node(node, signal.SIGTERM)
        subprocess.run(["cp", "-a", "--sparse=always", pool.get_data_directory(node), backup], check=True)
        pool.start_node(node)
        pool.run_checked("job", "submit", "--verify=none", "--wrap=true", "--wait", lab="lab-01")

        def put_value(byte_count):
            return pool.put_value("lab-00:data/key", "x" * byte_count, timeout="10s").returncode

        def get_quota():
            return pool.get_status().get("quota") or {}

        pool.run_checked("namespace", "create", "data", "--shared")
        pool.run_checked("tier")
        require_within(lambda: get_quota().get("tier") == 1, 120, "tier 1")
        require_within(lambda: put_value(200_000) == 0, 60, "the first put")
        require_within(lambda: get_quota().get("used_bytes", 0) > 200_000, 60, "the usage")
        pool.stop_node(node)
        if not is_control:
            shutil.rmtree(pool.get_data_directory(node))
            backup.rename(pool.get_data_directory(node))
            forget_store_positions(pool, [node])
        if restarts_before_recount:
            other_nodes = pool.nodes[1:]
            pool.signal_nodes(other_nodes, signal.SIGSTOP)
            pool.start_node(node)
            require_within(lambda: pool.get_metrics(node), 60, "the node to run")
            pool.stop_node(node, signal.SIGTERM)
            pool.signal_nodes(other_nodes, signal.SIGCONT)
        pool.start_node(node)
        is_refused = wait_until(lambda: put_value(10) == REFUSED_EXIT_CODE, 20, 0.5)
        assert not is_refused, "a put within the earned quota was refused"
        assert wait_until(lambda: put_value(10) == 0, 90), "no put was saved after the restart"
        assert wait_until(lambda: put_value(500_000) == REFUSED_EXIT_CODE, 90), "the quota of tier 1 is not enforced"
