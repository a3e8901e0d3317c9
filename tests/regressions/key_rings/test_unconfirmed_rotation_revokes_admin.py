"""A failed `user rotate admin` reaches two labs. While those are down, another copy repeats it and adds users.

The confirmed key must stay valid once all nodes run. --control omits the failed rotation.
"""

from regressions.harness.membership import copy_lab_directory, require_lab_success, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require_within

PARTIAL_PUBLICATION = [["user", "rotate", "admin", "--offline"], ["lab", "publish"]]


def check_confirmed_key(failed_commands, added_names=("bob", "carol")):
    with Pool() as pool:
        pool.start_all()
        require_lab_success(pool, pool.get_lab_directory(), "user", "add", "alice")
        failed_copy, confirmed_copy = copy_lab_directory(pool, "failed"), copy_lab_directory(pool, "confirmed")
        majority, minority = pool.nodes[:4], pool.nodes[4:]
        pool.stop_nodes(majority)
        for arguments in failed_commands:
            print(describe_result(run_lab_command(pool, failed_copy, *arguments)))
        pool.stop_nodes(minority)
        pool.start_nodes(majority)
        pool.wait_until_listening(majority)
        rotate_admin = lambda: run_lab_command(pool, confirmed_copy, "user", "rotate", "admin").returncode == 0
        require_within(rotate_admin, 60, "the rotation")
        for name in added_names:
            require_lab_success(pool, confirmed_copy, "user", "add", name)
        pool.start_nodes(minority)
        pool.wait_until_listening(minority)

        paths = [pool.get_node_directory(node) / "pool.updates" for node in pool.nodes]
        count_memberships = lambda: len({path.exists() and path.read_bytes() for path in paths})
        require_within(lambda: count_memberships() == 1, 60, "equal memberships")
        result = pool.run_command("pool", "labs", config=confirmed_copy / "client.toml")
        assert result.returncode == 0, describe_result(result)


def test_unconfirmed_rotation_revokes_admin(is_control):
    check_confirmed_key([] if is_control else [["user", "rotate", "admin"]])


def test_partly_published_rotation_revokes_admin(is_control):
    check_confirmed_key([] if is_control else PARTIAL_PUBLICATION)


def test_partly_published_rotation_ties_with_confirmed_one(is_control):
    """With one addition, both copies have signed equally many lists."""
    check_confirmed_key([] if is_control else PARTIAL_PUBLICATION, ["bob"])
