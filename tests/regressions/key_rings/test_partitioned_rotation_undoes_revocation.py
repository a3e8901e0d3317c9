"""An offline `user rotate` is published to two labs. While those are down, another copy revokes the user.

With --control no node stops.
"""

from regressions.harness.membership import copy_lab_directory, require_lab_success, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require_within, wait_until


def test_partitioned_rotation_undoes_revocation(is_control):
    with Pool() as pool:
        pool.start_all()
        for name in ("alice", "bob"):
            require_lab_success(pool, pool.get_lab_directory(), "user", "add", name)
        rotating_copy, revoking_copy = copy_lab_directory(pool, "rotate"), copy_lab_directory(pool, "revoke")
        majority, minority = ([], []) if is_control else (pool.nodes[:4], pool.nodes[4:])
        list_labs = lambda name: pool.run_command("pool", "labs", config=rotating_copy / f"users/{name}/client.toml")

        pool.stop_nodes(majority)
        # The second change gives this copy more versions.
        for arguments in (["rotate", "alice"], ["add", "carol"]):
            require_lab_success(pool, rotating_copy, "user", *arguments, "--offline")
        print(describe_result(run_lab_command(pool, rotating_copy, "lab", "publish")))
        pool.stop_nodes(minority)
        pool.start_nodes(majority)
        pool.wait_until_listening(majority)
        revoke_user = lambda: run_lab_command(pool, revoking_copy, "user", "revoke", "alice").returncode == 0
        require_within(revoke_user, 60, "the revocation")
        pool.start_nodes(minority)
        pool.wait_until_listening(minority)

        # Each node saves what it has learned.
        paths = [pool.get_node_directory(node) / "pool.updates" for node in pool.nodes]
        require_within(lambda: len({path.read_bytes() for path in paths}) == 1, 60, "equal memberships")
        for stage in ("before", "after"):
            assert wait_until(lambda: list_labs("bob").returncode == 0, 30), f"bob is denied {stage} `lab publish`"
            assert list_labs("alice").returncode != 0, f"the revoked user has a valid key {stage} `lab publish`"
            require_lab_success(pool, rotating_copy, "lab", "publish")
        require_lab_success(pool, rotating_copy, "user", "add", "alice")
        assert wait_until(lambda: list_labs("alice").returncode == 0, 30), "a new user of the revoked name is denied"
