"""Recovers a lab from root.toml and pool.toml after every lab has drained and retired its first three of four nodes.

In the control, every lab retires its last three instead, so the same number of founding nodes still runs.
"""

import shutil

from regressions.harness.founded_pool import FoundedPool


def check_pool(pool, is_control):
    pool.found_pool(6, 4)
    pool.run_client("lab0", "namespace", "create", "data", should_check=True)
    pool.put_value("lab0", "data/key", "value", should_check=True)
    names = ["n1", "n2", "n3"] if is_control else ["n0", "n1", "n2"]
    for lab in pool.labs:
        for name in names:
            pool.run_admin(lab, "node", "drain", name)
        for name in names:
            pool.run_admin(lab, "node", "drain", name, "--wait")
            pool.run_admin(lab, "node", "retire", name)
            pool.stop_node(f"{lab}.{name}")
        # Refreshes the existing lab directories and lab0's client, which would otherwise fail in the same way.
        for other_lab in pool.labs:
            pool.run_admin(other_lab, "user", "list")
        pool.run_client("lab0", "node", "list", should_check=True)
        pool.wait_until_healthy()
    pool.run_client("lab0", "get", "lab0:data/key", should_check=True)

    directory = pool.directory / "recovered"
    directory.mkdir()
    for name in ("root.toml", "pool.toml"):
        shutil.copy(pool.directory / "lab0" / name, directory)
    for _ in range(5):
        result = pool.run_admin("recovered", "user", "rotate", "admin", should_check=False)
        if result.returncode == 0:
            value = pool.run_client("recovered", "get", "lab0:data/key").stdout
            return None if value == "value" else f"the recovered client read {value!r}"
    print(f"user rotate admin: exit code {result.returncode}: {result.stderr.strip()[:220]}")
    return "expected the recovery to reach the six founding nodes that still run at their addresses in pool.toml; it failed 5 of 5 times"


def test_recovery_ignores_founding_nodes(is_control):
    with FoundedPool() as pool:
        violation = check_pool(pool, is_control)
    assert not violation, violation
