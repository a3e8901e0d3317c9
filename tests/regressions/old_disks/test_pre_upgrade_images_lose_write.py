"""Two of a write's three replicas return to their directories of release 0.2.0, while its other holders are down.

`--control` keeps the current directories.
"""

import shutil

from regressions.harness.pool import Pool

from .support import copy_directories, hide_rollback, verify_logs_with
from .test_upgrade_needs_five_members import ADDRESS, extract_fixture


def test_pre_upgrade_images_lose_write(is_control):
    with Pool() as pool:
        extract_fixture(pool)
        pool.start_nodes(pool.nodes)
        replicas = pool.locate_key(ADDRESS, timeout="60s")["replicas"]
        pool.stop_nodes(pool.nodes)
        extract_fixture(pool)
        restored, other_holders = replicas[:2], [replicas[2], *pool.list_lab_nodes("lab-00")]
        helpers = [node for node in pool.nodes if node not in restored + other_holders]
        copy_directories(pool, restored)
        pool.start_nodes(pool.list_lab_nodes("lab-00"))
        verify_logs_with(pool, ADDRESS, replicas[:3], helpers)
        pool.save_value(ADDRESS, "new", timeout="60s")
        pool.stop_nodes(pool.processes)
        config = pool.get_config()

        def read_value(timeout):
            shutil.rmtree(config.parent / "state", ignore_errors=True)
            return pool.get_value(ADDRESS, config, timeout)

        with hide_rollback(pool, [] if is_control else restored, helpers):
            pool.start_nodes(restored + helpers)
            exit_code, value = read_value("10s")
            assert exit_code != 0 or value == "new", f"expected 'new' or a refusal, got {value!r}"
        pool.start_nodes(pool.nodes)
        assert read_value("60s") == (0, "new")
