"""One copy of a lab directory reaches two of six labs, and another the other four. `--control` omits the trigger."""

import signal

from regressions.harness.membership import copy_lab_directory, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require, wait_until
from regressions.key_rings.test_offline_revocation_by_name import REVOKED_EXIT_CODE
from regressions.key_rings.test_outdated_lab_copies import (
    run_commands,
    set_running_nodes,
    start_with_copy,
    wait_for_equal_memberships,
)

UNAVAILABLE_EXIT_CODE = 4


def assert_node_fields(pool, name, **fields):
    expected = {"node": f"lab-00.{name}", **fields}
    list_rows = lambda: pool.query_json("node", "list", lab="lab-01")
    has_fields = wait_until(lambda: any(expected.items() <= row.items() for row in list_rows()), 30)
    assert has_fields, f"expected {expected}; got {list_rows()}"


def run_without_quorum(pool, directory, command):
    result = run_lab_command(pool, directory, *command.split())
    require(result.returncode == UNAVAILABLE_EXIT_CODE, f"{command} gave {describe_result(result)}")


def start_all_nodes(pool):
    set_running_nodes(pool, pool.nodes)
    wait_for_equal_memberships(pool)


def assert_valid_keys(pool, *users):
    for user in users:
        result = pool.run_command("pool", "labs", config=pool.get_config(user=user))
        assert result.returncode == 0, f"{user or 'admin'} got {describe_result(result)}"


def test_failed_revocation_replaces_later_changes(is_control):
    """Four labs fail between the survey and the publication of a repeated revocation."""
    with Pool() as pool:
        original, copy = start_with_copy(pool, "user add alice", "user add eve", "user revoke eve")
        previous_text = (copy / "lab.toml").read_text()
        arguments = ["lab", "publish"] if is_control else ["user", "revoke", "eve"]
        process = pool.start_command(*arguments, "--lab-dir", copy, lab=None)
        while (copy / "lab.toml").read_text() == previous_text and process.poll() is None:
            pass
        process.send_signal(signal.SIGSTOP)
        set_running_nodes(pool, pool.nodes[4:])
        process.send_signal(signal.SIGCONT)
        print(process.communicate()[1].decode())
        # If the command has published before SIGSTOP, the assertions must hold as well.
        set_running_nodes(pool, pool.nodes[:4])
        run_commands(pool, original, "user add carl", "user rotate alice", "user rotate admin")
        run_commands(pool, original, "node set n00 --weight 150")
        start_all_nodes(pool)
        assert_valid_keys(pool, "alice", "carl", None)
        assert_node_fields(pool, "n00", weight=150)


def test_repeated_revocation_reverts_confirmed_nodes(is_control):
    with Pool() as pool:
        original, copy = start_with_copy(pool, "user add eve", "user revoke eve")
        set_running_nodes(pool, pool.nodes[2:])
        run_commands(pool, copy, "node add new --address 127.0.0.1:1 --weight 1", "node set n00 --weight 150")
        if not is_control:
            set_running_nodes(pool, pool.nodes[:2])
            run_without_quorum(pool, original, "user revoke eve")
            set_running_nodes(pool, pool.nodes[:4])
            # A quorum holds this list. It stays unconfirmed, because the new node and two replicas do not respond.
            result = run_lab_command(pool, original, "user", "revoke", "eve")
            is_published = "may still accept the revoked keys: lab-00.new" in result.stderr
            require(result.returncode == UNAVAILABLE_EXIT_CODE and is_published, describe_result(result))
        start_all_nodes(pool)
        assert_node_fields(pool, "new", state="active")
        assert_node_fields(pool, "n00", weight=150)


def test_retirements_replace_confirmed_change(is_control):
    """Two lists without a quorum follow the list from which a quorum has confirmed one change."""
    for option in ([], ["--offline"]):
        with Pool() as pool:
            additions = [f"node add spare-{port} --address 127.0.0.1:{port} --weight 1" for port in (1, 2)]
            original, copy = start_with_copy(pool, *additions)
            wait_for_equal_memberships(pool)
            # Most directory nodes of lab-00 never run, so the quorum consists of other labs.
            set_running_nodes(pool, pool.nodes if is_control else pool.nodes[2:])
            run_commands(pool, original, " ".join(["node set n00 --weight 150", *option]))
            pool.run_checked("pool", "publish", original / "lab.toml", lab="lab-02")
            set_running_nodes(pool, pool.nodes if is_control else pool.nodes[:2])
            run_commands(pool, copy, "node retire spare-1 --force", "node retire spare-2 --force")
            start_all_nodes(pool)
            assert_node_fields(pool, "n00", weight=150)
            for name in ("spare-1", "spare-2"):
                assert_node_fields(pool, name, state="retired")


def test_retry_from_backup_replaces_confirmed_list(is_control):
    """The backup is older than the list of the two labs."""
    with Pool() as pool:
        original, backup = start_with_copy(pool)
        run_commands(pool, original, "user add alice", "node set n00 --weight 150")
        wait_for_equal_memberships(pool)
        set_running_nodes(pool, pool.nodes[:4])
        run_commands(pool, original, "user add carl")
        set_running_nodes(pool, pool.nodes[4:])
        for directory in [] if is_control else [backup, original]:
            run_without_quorum(pool, directory, "lab publish")
        start_all_nodes(pool)
        run_commands(pool, original, "lab publish")
        assert_valid_keys(pool, "alice", "carl")


def test_retry_from_newer_backup_replaces_confirmed_list(is_control):
    """The backup is newer than the list of the two labs, but older than the confirmed one."""
    with Pool() as pool:
        original, _ = start_with_copy(pool, "user add eve")
        wait_for_equal_memberships(pool)
        set_running_nodes(pool, pool.nodes[:4])
        run_commands(pool, original, "user add alice")
        backup = copy_lab_directory(pool, "backup")
        run_commands(pool, original, "user add carl")
        set_running_nodes(pool, pool.nodes[4:])
        # The backup's membership would already hold its own list.
        (backup / "pool.updates").write_bytes((pool.root / "copy/pool.updates").read_bytes())
        for directory in [] if is_control else [backup, original]:
            run_without_quorum(pool, directory, "lab publish")
        start_all_nodes(pool)
        run_commands(pool, original, "lab publish")
        assert_valid_keys(pool, "alice", "carl")


def check_outage_key(is_control, outage_commands, revoke_user):
    """A copy issues a key to the revoked user eve. --control stops no node, and revokes her online."""
    with Pool() as pool:
        original, copy = start_with_copy(pool, "user add eve", "user revoke eve")
        set_running_nodes(pool, pool.nodes if is_control else pool.nodes[4:])
        run_commands(pool, copy, "user add eve --offline", *outage_commands)
        print(describe_result(run_lab_command(pool, copy, "lab", "publish")))
        if is_control:
            run_commands(pool, original, "user revoke eve")
        else:
            set_running_nodes(pool, pool.nodes[:4])
            revoke_user(pool, original)
        start_all_nodes(pool)
        for directory in (copy, original):
            run_commands(pool, directory, "lab publish")
        result = pool.run_command("pool", "labs", config=copy / "users/eve/client.toml")
        assert result.returncode == REVOKED_EXIT_CODE, f"expected a revoked key; got exit code {result.returncode}"


def test_offline_revocation_misses_outage_key(is_control):
    def revoke_user(pool, directory):
        run_commands(pool, directory, "user revoke eve --offline")
        pool.run_checked("pool", "publish", directory / "lab.toml", lab="lab-01")

    check_outage_key(is_control, ["user add frank --offline"], revoke_user)


def test_revocation_of_readded_user_misses_outage_key(is_control):
    revoke_user = lambda pool, directory: run_commands(pool, directory, "user add eve", "user revoke eve")
    check_outage_key(is_control, ["user add frank --offline", "user add gina --offline"], revoke_user)
