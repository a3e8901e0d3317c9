"""What a backup of a lab directory can still sign after a root key rotation. `--control` leaves the backups unused."""

import shutil
import tomllib

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import describe_result, require_within, wait_until


def rotate_after_backup(pool, lab):
    shutil.copytree(pool.root / lab, pool.root / f"{lab}-backup")
    pool.run_admin(lab, "lab", "rotate-key", "--force")
    return f"{lab}-backup"


def sign_removal_with_backups(pool, is_control, *options):
    backups = [rotate_after_backup(pool, lab) for lab in ("lab0", "lab1")]
    pool.run_admin(
        "lab0" if is_control else backups[0], "pool", "remove", "lab6", "-o", "removal.toml", "--offline", *options
    )
    if not is_control:
        pool.run_admin(backups[1], "pool", "sign", "removal.toml", "--offline")


def test_replaced_root_keys_remove_lab(is_control):
    with FoundedPool() as pool:
        pool.found_pool(7, 1, "--sponsor-count=2")
        sign_removal_with_backups(pool, is_control)
        for options in (["--force"], ["--force", "--without-quorum"]):
            result = pool.run_client("lab2", "pool", "publish", "removal.toml", *options)
            assert result.returncode != 0, f"expected a refusal; got {describe_result(result)}"
        if not is_control:
            for lab in ("lab0", "lab1"):
                pool.run_admin(lab, "pool", "sign", "removal.toml", "--offline")
            pool.run_client("lab2", "pool", "publish", "removal.toml", "--force", should_check=True)


def test_outdated_nodes_spread_removal_by_replaced_keys(is_control):
    """Two nodes miss the rotations, and so accept the removal."""
    with FoundedPool() as pool:
        pool.found_pool(7, 1, "--sponsor-count=2")
        absent_nodes = ["lab4.n0", "lab5.n0"]
        pool.stop_nodes(absent_nodes)
        sign_removal_with_backups(pool, is_control, "--without-quorum")
        other_nodes, root_key = list(pool.processes), read_root_key(pool.root / "lab1")
        pool.stop_nodes(other_nodes)
        pool.start_nodes(absent_nodes)
        arguments = ["pool", "publish", "removal.toml", "--force", "--without-quorum"]
        require_within(lambda: is_control or pool.run_client("lab4", *arguments).returncode == 0, 60, "the removal")
        pool.start_nodes(other_nodes)
        # Nodes exchange their updates in both directions.
        paths = [pool.get_node_directory(node) / "pool.updates" for node in absent_nodes]
        require_within(lambda: all(root_key in path.read_bytes() for path in paths), 60, "the rotation")
        pool.run_admin("lab6", "user", "add", "alice")
        labs = pool.run_client("lab2", "pool", "labs", should_check=True).stdout
        assert "removed" not in labs, labs


def test_replaced_root_key_splits_membership(is_control):
    """Two nodes miss a rotation. One of them starts with a second successor, and is the first peer of the other."""
    with FoundedPool() as pool:
        pool.found_pool(8, 1)
        absent_nodes = ["lab6.n0", "lab7.n0"]
        pool.stop_nodes(absent_nodes)
        backup, other_nodes = rotate_after_backup(pool, "lab1"), list(pool.processes)
        has_rotation = lambda node: root_key in (pool.get_node_directory(node) / "pool.updates").read_bytes()
        root_key = read_root_key(pool.root / "lab1")
        if not is_control:
            pool.run_admin(backup, "lab", "rotate-key", "--offline")
            pool.add_node("lab1", "extra", "--offline", lab_directory=backup)
            shutil.copy(pool.root / backup / "nodes/extra/pool.updates", pool.get_node_directory("lab7.n0"))
        pool.stop_nodes(other_nodes)
        pool.start_nodes(absent_nodes)
        # The wait ends early only if lab6.n0 accepts the second successor.
        wait_until(
            lambda: is_control or b"extra" in (pool.get_node_directory("lab6.n0") / "pool.updates").read_bytes(), 60
        )
        pool.start_nodes(other_nodes)
        assert wait_until(lambda: has_rotation("lab6.n0"), 30), "lab6.n0 keeps the successor that the backup has signed"


def read_root_key(directory):
    return bytes.fromhex(tomllib.loads((directory / "lab.toml").read_text())["lab"]["rotations"][-1]["root_key"])
