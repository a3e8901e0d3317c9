"""A copy of a lab directory lacks a change that another one has published. `--control` omits the trigger."""

import re
import shutil

from regressions.harness.membership import copy_lab_directory, require_lab_success, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require_within
from regressions.key_rings.test_offline_revocation_by_name import (
    REVOKED_EXIT_CODE,
    convert_to_version_2,
    require_exit_code,
)


def run_commands(pool, directory, *commands):
    for command in commands:
        require_lab_success(pool, directory, *command.split())


def start_with_copy(pool, *commands):
    """Returns the lab directory and a copy of it, both after `commands`."""
    pool.start_all()
    run_commands(pool, pool.get_lab_directory(), *commands)
    return pool.get_lab_directory(), copy_lab_directory(pool, "copy")


def set_running_nodes(pool, nodes):
    pool.stop_nodes([node for node in pool.processes if node not in nodes])
    pool.start_nodes([node for node in nodes if node not in pool.processes])
    pool.wait_until_listening(nodes)


def wait_for_equal_memberships(pool):
    paths = [pool.get_node_directory(node) / "pool.updates" for node in pool.nodes]
    require_within(lambda: len({path.exists() and path.read_bytes() for path in paths}) == 1, 120, "equal memberships")


def test_repeated_revocation_removes_other_user(is_control):
    with Pool() as pool:
        additions = [f"user add {name}" for name in ("alice", "bob", "eve")]
        original, copy = start_with_copy(pool, *additions, "user revoke bob", "user revoke eve")
        set_running_nodes(pool, pool.nodes[:4])
        run_commands(pool, original, "user add bob", "user rotate alice")
        set_running_nodes(pool, pool.nodes[4:])
        if not is_control:
            print(describe_result(run_lab_command(pool, copy, "user", "revoke", "eve")))
        set_running_nodes(pool, pool.nodes)
        run_commands(pool, original, "lab publish")
        require_exit_code(pool, "bob", 0)


def test_minority_revocation_removes_readded_user(is_control):
    with Pool() as pool:
        original, copy = start_with_copy(pool, "user add alice", "user add bob", "user add eve", "user revoke bob")
        set_running_nodes(pool, pool.nodes if is_control else pool.nodes[:4])
        run_commands(pool, original, "user add bob", "user rotate alice")
        set_running_nodes(pool, pool.nodes if is_control else pool.nodes[4:])
        print(describe_result(run_lab_command(pool, copy, "user", "revoke", "eve")))
        set_running_nodes(pool, pool.nodes)
        wait_for_equal_memberships(pool)
        run_commands(pool, original, "lab publish")
        require_exit_code(pool, "eve", REVOKED_EXIT_CODE)
        require_exit_code(pool, "bob", 0)


def check_confirmed_user(minority_commands):
    with Pool() as pool:
        original, copy = start_with_copy(pool, "user add eve", "user revoke eve")
        set_running_nodes(pool, pool.nodes[:4])
        run_commands(pool, original, "user add carl")
        set_running_nodes(pool, pool.nodes[4:])
        for command in minority_commands:
            print(describe_result(run_lab_command(pool, copy, *command.split())))
        set_running_nodes(pool, pool.nodes)
        wait_for_equal_memberships(pool)
        print(describe_result(run_lab_command(pool, original, "lab", "publish")))
        require_exit_code(pool, "carl", 0)


def test_retried_revocation_removes_confirmed_user(is_control):
    check_confirmed_user(["user revoke eve"] * (1 if is_control else 2))


def test_retried_publication_removes_confirmed_user(is_control):
    check_confirmed_user(["lab publish"] * (1 if is_control else 2))


def test_version_2_generation_with_two_keys(is_control):
    with Pool() as pool:
        original, copy = start_with_copy(pool)
        run_commands(pool, original, "user add eve")
        if not is_control:
            run_commands(pool, copy, "user add discarded --offline")
        shutil.copy(original / "pool.updates", copy)
        run_commands(pool, copy, "user revoke eve --offline")
        convert_to_version_2(copy)
        run_commands(pool, original, "user rotate eve")
        run_commands(pool, copy, "lab publish")
        require_exit_code(pool, "eve", REVOKED_EXIT_CODE)


def test_version_2_retirement_removes_user(is_control):
    with Pool() as pool:
        add_node = "node add spare --address 127.0.0.1:1 --weight 1"
        original, copy = start_with_copy(pool, "user add bob", "user revoke bob", add_node)
        if not is_control:
            run_commands(pool, copy, "node retire spare --force --offline")
        convert_to_version_2(copy)
        run_commands(pool, original, "user add bob", "node retire spare --force")
        shutil.copy(original / "pool.updates", copy)
        # The same files result if the copy has revoked bob, and the original has rotated his key.
        if not is_control:
            result = run_lab_command(pool, copy, "lab", "publish")
            assert result.returncode == 1 and "covers these users: bob;" in result.stderr, describe_result(result)
            (copy / "lab.toml").unlink()
        run_commands(pool, copy, "lab publish")
        require_exit_code(pool, "bob", 0)


def test_confirmed_revocation_misses_outage_key(is_control):
    with Pool() as pool:
        original, copy = start_with_copy(pool, "user add eve", "user revoke eve")
        set_running_nodes(pool, pool.nodes if is_control else pool.nodes[4:])
        run_commands(pool, copy, "user add eve --offline")
        print(describe_result(run_lab_command(pool, copy, "lab", "publish")))
        set_running_nodes(pool, pool.nodes if is_control else pool.nodes[:4])
        run_commands(pool, original, "user revoke eve")
        set_running_nodes(pool, pool.nodes)
        wait_for_equal_memberships(pool)
        for directory in (None, original, copy):
            if directory:
                run_commands(pool, directory, "lab publish")
            result = pool.run_command("pool", "labs", config=copy / "users/eve/client.toml")
            assert result.returncode == REVOKED_EXIT_CODE, f"expected a revoked key; got exit code {result.returncode}"


def convert_to_version_1(directory):
    """Rewrites `lab.toml` as release 0.1.0 writes it, and returns its path."""
    path = directory / "lab.toml"
    path.write_text(re.sub(r"(?m)^(format_version|ancestors) = .*\n", "", path.read_text()))
    return path


def check_node_change(is_control, command, node, expected):
    """Publishes a `lab.toml` of version 1 that lacks `command`. `node` must keep the fields `expected`."""
    with Pool() as pool:
        original, copy = start_with_copy(pool)
        run_commands(pool, original, command)
        if is_control:
            copy = copy_lab_directory(pool, "current")
        run_commands(pool, copy, *(f"node add new-{port} --address 127.0.0.1:{port} --offline" for port in (2, 3)))
        result = pool.run_command("pool", "publish", convert_to_version_1(copy))
        assert result.returncode == 0 or not is_control, describe_result(result)
        row = next(row for row in pool.query_checked("node", "list") if row["node"] == node)
        assert expected.items() <= row.items(), f"expected {expected}; got {row}"


def test_old_lab_file_omits_node(is_control):
    check_node_change(
        is_control, "node add spare --address 127.0.0.1:1 --weight 1", "lab-00.spare", {"state": "active"}
    )


def test_old_lab_file_reverts_nodes(is_control):
    check_node_change(is_control, "node set n00 --weight 150", "lab-00.n00", {"weight": 150})


def test_forced_old_lab_file_changes_node(is_control):
    with Pool() as pool:
        _, copy = start_with_copy(pool, "user add alice")
        run_commands(pool, copy, "node set n00 --weight 150 --offline")
        if not is_control:
            result = pool.run_command("pool", "publish", convert_to_version_1(copy))
            assert result.returncode == 1 and "changed: n00;" in result.stderr, describe_result(result)
        pool.run_checked("pool", "publish", copy / "lab.toml", "--force")
        weight = next(row["weight"] for row in pool.query_checked("node", "list") if row["node"] == "lab-00.n00")
        assert weight == 150, f"expected weight 150; got {weight}"
