"""An older copy of a lab directory must undo no change that another copy has published."""

import shutil
import signal

import pytest

from regressions.harness.certificates import set_running_nodes
from regressions.harness.membership import copy_lab_directory, require_lab_success, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require, require_within, wait_until


def require_refused_rotation(pool, directory):
    result = run_lab_command(pool, directory, "lab", "rotate-key")
    assert result.returncode == 4 and "needs every lab" in result.stderr, describe_result(result)


def test_rotation_reinstates_running_node(is_control):
    """Two labs hold a retirement, and are down during the rotation. `--control` rotates only once they are back."""
    with Pool("--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=2", timeout="20s") as pool:
        pool.start_all()
        current, older = copy_lab_directory(pool, "current"), copy_lab_directory(pool, "older")
        set_running_nodes(pool, pool.nodes[-2:])
        require_lab_success(pool, current, "node", "retire", "n01", "--force")
        pool.stop_nodes(pool.nodes[-2:], signal.SIGTERM)
        if not is_control:
            set_running_nodes(pool, pool.nodes[:-2])
            require_refused_rotation(pool, older)
        set_running_nodes(pool, [node for node in pool.nodes if node != "lab-00.n01"])
        rotate_key = lambda: run_lab_command(pool, older, "lab", "rotate-key").returncode == 0
        require_within(rotate_key, 120, "the rotation")
        rows = pool.query_checked("node", "list", config=pool.create_client("lab-01"))
        assert [row["state"] for row in rows if row["lab"] == "lab-00"] == ["active", "retired"], rows


def test_rotation_drops_generation_of_retired_node(is_control):
    """Four of ten labs hold a generation of data keys. During the opposite outage, the older copy retires the nodes that
    the error of `lab rotate-key` names, and rotates. `--control` leaves the rotation out."""
    address = "lab-00:private/key"
    with Pool("--labs=10", "--nodes-per-lab=1", "--first-lab-nodes=3", timeout="30s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "private")
        pool.save_value(address, "v1")
        pool.wait_until_replicated(address)
        location = pool.locate_key(address)
        writer, minority = location["writer"], [location["writer"], *location["replicas"][:3]]
        spare = [node for node in pool.nodes[:3] if node != writer][-1]
        current, older = copy_lab_directory(pool, "current"), copy_lab_directory(pool, "older")
        set_running_nodes(pool, minority)
        require_lab_success(pool, current, "node", "retire", spare.split(".")[1], "--force")
        pool.save_value(address, "v2", config=current / "client.toml")
        set_running_nodes(pool, [node for node in pool.nodes if node not in [*minority, spare]])
        for node in (writer, spare):
            require_lab_success(pool, older, "node", "retire", node.split(".")[1], "--force")
        if not is_control:
            require_refused_rotation(pool, older)
        set_running_nodes(pool, [node for node in pool.nodes if node not in (writer, spare)])
        get_value = lambda: pool.get_value(address, pool.create_client("lab-00"))
        assert wait_until(lambda: get_value() == (0, "v2"), 180), get_value()


def test_forced_rotation_succeeds_while_a_lab_is_down(is_control):
    with Pool(timeout="20s") as pool:
        pool.start_all()
        pool.stop_nodes([] if is_control else pool.nodes[-1:])
        require_lab_success(pool, pool.get_lab_directory(), "lab", "rotate-key", "--force")
        require_lab_success(pool, pool.get_lab_directory("lab-01"), "lab", "rotate-key", "--offline")
        arguments = ["pool", "publish", pool.get_lab_directory("lab-01") / "lab.toml"]
        result = pool.run_command(*arguments)
        assert result.returncode == (0 if is_control else 4), describe_result(result)
        pool.run_checked(*arguments, "--force")


@pytest.mark.xfail(reason="nodes select a list by its version alone", strict=True)
def test_outdated_offline_list_undoes_change(is_control):
    """Another lab's node starts with a list that the older copy has signed offline. `--control` keeps its own file."""
    with Pool(timeout="20s") as pool:
        pool.start_all()
        current, older = copy_lab_directory(pool, "current"), copy_lab_directory(pool, "older")
        require_lab_success(pool, current, "user", "add", "carol", "--offline")
        pool.run_checked("pool", "publish", current / "lab.toml")
        require_lab_success(pool, older, "user", "add", "mallory", "--offline")
        require_lab_success(pool, older, "node", "add", "extra", "--address", "127.0.0.1:30000", "--offline")
        require(pool.run_command("pool", "publish", older / "lab.toml").returncode == 1, "the file is not refused")
        pool.stop_node(node := pool.nodes[-1], signal.SIGTERM)
        if not is_control:
            shutil.copy(older / "nodes/extra/pool.updates", pool.get_node_directory(node))
        pool.start_node(node)

        def is_carol_valid():
            result = pool.run_command("pool", "labs", config=current / "users/carol/client.toml", timeout="5s")
            return result.returncode != 8

        assert not wait_until(lambda: not is_carol_valid(), 5 if is_control else 60), "the pool refuses carol's key"
