"""A lab starts for the first time beside four replicas, of which two have marked stores. Its first write must be saved.

`--control` marks no store.
"""

from regressions.harness.pool import Pool


def test_verified_store_blocks_new_shard(is_control):
    with Pool() as pool:
        owner, marked = pool.nodes[0], pool.nodes[2:4]
        pool.start_nodes(pool.nodes[1:])
        pool.run_checked("namespace", "create", "data", lab="lab-01", timeout="60s")
        pool.stop_nodes([*marked, pool.nodes[5]])
        for node in [] if is_control else marked:
            (pool.get_data_directory(node) / "unverified").touch()
        pool.start_nodes([owner, *marked])
        result = pool.run_command("namespace", "create", "data", timeout="60s")
        assert result.returncode == 0, result.stderr
