"""The writer's file system fills while it holds the whole index. The owner's other node has space and must take over.

`--control` stops the full writer.
"""

from regressions.harness.disk_faults import fill_file_system, mount_tmpfs
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, describe_result, require_within, wait_until

ADDRESS = "lab-00:data/key"


def test_full_writer_refuses_values(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=2") as pool:
        for node in pool.list_lab_nodes("lab-00"):
            mount_tmpfs(pool, node, 200 * MIB)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
        pool.save_value(ADDRESS, "old", timeout="60s")
        writer = pool.locate_key(ADDRESS)["writer"]
        fill_file_system(pool, writer, is_root=True)
        require_within(lambda: pool.list_problems("disk_full"), 60, "the report of the full disk", 1)
        if is_control:
            pool.stop_node(writer)
        assert wait_until(lambda: pool.put_value(ADDRESS, "new").returncode == 0, 90, 1), describe_result(
            pool.put_value(ADDRESS, "new")
        )
