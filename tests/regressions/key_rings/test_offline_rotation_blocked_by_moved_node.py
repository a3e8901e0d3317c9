"""A lab with an offline root key changes a node's address, revokes a user and rotates the root key in one lab.toml.
All its nodes run, so `pool publish` must succeed. `--control` omits the rotation."""

import time

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import describe_result


def check_scenario(is_control):
    with FoundedPool() as pool:
        pool.found_pool(6, 1)
        pool.run_client("lab0", "namespace", "create", "raw", should_check=True)
        pool.run_admin("lab0", "user", "add", "eve")
        node, address = "lab0.n0", pool.allocate_address()
        pool.stop_node(node)
        path = pool.get_node_directory(node) / "node.toml"
        path.write_text(path.read_text().replace(pool.addresses[node], address))
        pool.start_node(node)
        pool.run_admin("lab0", "node", "set", "n0", "--address", address, "--offline")
        pool.run_admin("lab0", "user", "revoke", "eve", "--offline")
        if not is_control:
            pool.run_admin("lab0", "lab", "rotate-key", "--offline")
        for _ in range(3):
            time.sleep(5)
            if (result := pool.run_client("lab1", "pool", "publish", "lab0/lab.toml")).returncode == 0:
                time.sleep(3)
                pool.run_client("lab0", "pool", "labs")
                pool.put_value("lab0", "raw/a", "saved", should_check=True)
                return None
        return f"the node runs ({pool.processes[node].poll() is None}) at the file's address, but publish gives {describe_result(result)}"


def test_offline_rotation_blocked_by_moved_node(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
