"""The lab's only node is cut off from the operator who revokes a key, together with some of its replicas.

With --control there is no partition.
"""

import shutil

from regressions.harness.network_faults import (
    CLIENT_GROUP_ID,
    block_connections,
    enable_firewall,
    heal_partitions,
    partition_nodes,
)
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require

OWNER_NODE, OLD_ADDRESS, NEW_ADDRESS = "lab-00.n00", "lab-00:cohort/old", "lab-00:cohort/new"


def start_pool(pool):
    """Returns the config of a user with the purge permission. Only the operator has `CLIENT_GROUP_ID`."""
    enable_firewall(pool)
    pool.start_all()
    pool.run_checked("namespace", "create", "cohort")
    pool.run_checked("user", "add", "alice", "--allow=read,write,delete,purge", "--lab-dir", pool.get_lab_directory())
    config = shutil.move(pool.get_config(user="alice").parent, pool.root / "alice") / "client.toml"
    pool.save_value(OLD_ADDRESS, "old", config=config)
    return config


def isolate_owner(pool, replica_count):
    site = [OWNER_NODE, *pool.locate_key(OLD_ADDRESS)["replicas"][:replica_count]]
    partition_nodes(pool, site, [node for node in pool.nodes if node not in site])
    block_connections(pool, [CLIENT_GROUP_ID], site)


def run_operator_command(pool, *arguments):
    return pool.run_command(*arguments, "--lab-dir", pool.get_lab_directory(), group_id=CLIENT_GROUP_ID, timeout="10s")


def test_revoked_user_purges_behind_partition(is_control):
    """The owner and three replicas can save writes, and the other six labs are a quorum."""
    with Pool("--labs=10", "--nodes-per-lab=1", timeout="60s") as pool:
        config = start_pool(pool)
        if is_control:
            pool.run_checked("user", "revoke", "alice", "--lab-dir", pool.get_lab_directory())
        else:
            isolate_owner(pool, 3)
            result = run_operator_command(pool, "user", "revoke", "alice")
            assert result.returncode == 4 and OWNER_NODE in result.stderr, describe_result(result)
            heal_partitions()
            pool.wait_until_healthy(120)
            pool.run_checked("lab", "publish", "--lab-dir", pool.get_lab_directory())
        assert pool.run_command("rm", "--purge", OLD_ADDRESS, config=config).returncode == 8
        assert pool.get_value(OLD_ADDRESS, pool.get_config(), timeout="60s") == (0, "old")


def test_partitioned_writer_saves_under_revoked_key(is_control):
    """Four replicas confirm the revocation. The writes that the owner receives afterwards outlast the partition."""
    with Pool("--labs=6", "--nodes-per-lab=1", "--limit=repair_grace_ms=16s", timeout="60s") as pool:
        config = start_pool(pool)
        pool.run_checked("namespace", "grant", "cohort", "lab-05", "--lab-dir", pool.get_lab_directory())
        pool.save_value(OLD_ADDRESS, "old", config=config)
        require(pool.get_value(OLD_ADDRESS, pool.get_config("lab-05"), "60s") == (0, "old"), "the grant has no effect")
        if not is_control:
            isolate_owner(pool, 1)
        result = run_operator_command(pool, "namespace", "revoke", "cohort", "lab-05")
        require(result.returncode == 0, f"the revocation gave {describe_result(result)}")

        # A commit that the owner signs for this put is certified once the partition ends.
        print(describe_result(pool.put_value(NEW_ADDRESS, "new", config=config, timeout="3s")))
        heal_partitions()
        pool.save_value(OLD_ADDRESS, "later", config=config)
        exit_code, value = pool.get_value(NEW_ADDRESS, pool.get_config("lab-05"), timeout="60s")
        assert exit_code in (3, 8), f"the revoked lab's get exited with {exit_code}: {value!r}"
