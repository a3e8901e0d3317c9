"""A lab starts for the first time beside four replicas, of which two restart. Its first write must be saved.

`--control` leaves those two running.
"""

from regressions.harness.pool import Pool


def test_verified_store_blocks_new_shard(is_control):
    with Pool() as pool:
        owner, restarted = pool.nodes[0], [] if is_control else pool.nodes[2:4]
        pool.start_nodes(pool.nodes[1:])
        pool.run_checked("namespace", "create", "data", lab="lab-01", timeout="60s")
        pool.stop_nodes([*restarted, pool.nodes[5]])
        pool.start_nodes([owner, *restarted])
        result = pool.run_command("namespace", "create", "data", timeout="60s")
        assert result.returncode == 0, result.stderr
