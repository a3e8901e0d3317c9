"""`accept-loss` must not report that nothing remains while a range still waits for its forced seal."""

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result

ADDRESS = "lab-00:raw/a"


def test_accept_loss_precedes_forced_seal(is_control):
    """Three replicas are down, and return with empty disks. `--control` stops no node."""
    with Pool("--labs", 9, "--nodes-per-lab", 1, timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        pool.save_value(ADDRESS, "value")
        destroyed_nodes = [] if is_control else pool.query_checked("locate", ADDRESS)[0]["replicas"][:3]
        pool.stop_nodes(destroyed_nodes)
        for node in destroyed_nodes:
            pool.erase_disk(node)
        result = pool.run_command("accept-loss", timeout="60s" if is_control else "5s")
        assert result.returncode == (0 if is_control else 4), describe_result(result)
        pool.start_nodes(destroyed_nodes)
        pool.run_checked("accept-loss")
        assert pool.get_value(ADDRESS, None, "60s") == (0, "value")
