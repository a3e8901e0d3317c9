"""A rolling upgrade under load. `NEXT_LEVEL` makes the debug binary act as a release that adds a message and a log entry."""

import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from command_client import CommandClient, CommandError, format_lab
from dev_pool import wait_until
from history import ANSWERED_STATUSES

NEXT_LEVEL = {"JESPER_TEST_NEXT_LEVEL": "1"}
LAB_COUNT = 7
SPONSOR_COUNT = 4
RETURNING_NODE = "lab-03.n00"


def is_stop_allowed(pool, node):
    try:
        return pool.get_client().run_command("node", "ok-to-stop", node)[0]["ok"]
    except CommandError as error:
        assert error.exit_code == 4, error
        return False


def stop_node(pool, node):
    wait_until(f"{node} may stop", lambda: is_stop_allowed(pool, node))
    pool.signal_nodes(signal.SIGTERM, node)
    wait_until(f"{node} has ended", lambda: node not in pool.get_process_ids())


def start_node(pool, node, variables):
    CommandClient(pool.directory, 0, variables).run_command("dev", "start", "--dir", pool.directory, node)


def restart_node(pool, node, variables):
    stop_node(pool, node)
    start_node(pool, node, variables)


def get_lab_levels(pool):
    return [lab["levels"] for lab in pool.get_status()["labs"]]


def read_store_files(pool, node):
    paths = (pool.get_node_directory(node) / "data").iterdir()
    return {path.name: path.read_bytes() for path in paths if path.is_file()}


@contextmanager
def run_continuous_load(pool):
    """Runs the clients of both levels. Their traces differ in length, so the pauses between those rarely coincide."""
    is_finished = False

    def repeat_load(variables, duration_seconds):
        while not is_finished:
            options = {"duration_seconds": duration_seconds, "operations_per_second": 40, "variables": variables}
            pool.run_load(owners=range(LAB_COUNT), **options)

    with ThreadPoolExecutor() as executor:
        loads = [executor.submit(repeat_load, {}, 5), executor.submit(repeat_load, NEXT_LEVEL, 7)]
        try:
            wait_until("the first trace has ended", lambda: pool.history or any(load.done() for load in loads))
            yield
        finally:
            is_finished = True
        for load in loads:
            load.result()


def sign_activation(pool, path):
    """The last signature publishes the certificate. Its level check skips a node that misses the timeout."""
    CommandClient(pool.directory, 0, NEXT_LEVEL).run_command("pool", "activate", 7, "-o", path)
    for lab in range(1, SPONSOR_COUNT):
        CommandClient(pool.directory, lab, NEXT_LEVEL).run_command("--timeout=60s", "pool", "sign", path)


def test_labs_upgrade_in_turn_and_a_node_returns_until_the_activation(start_pool, tmp_path):
    pool, certificate = start_pool(lab_count=LAB_COUNT, split_record_count=40), tmp_path / "activation.toml"
    with pytest.raises(CommandError, match="this program has level 6"):
        pool.get_client().run_command("pool", "activate", 7, "-o", certificate)

    with run_continuous_load(pool):
        for lab in range(LAB_COUNT):
            for name in ("n00", "n01"):
                restart_node(pool, f"{format_lab(lab)}.{name}", NEXT_LEVEL)
            expected = [[7]] * (lab + 1) + [[6]] * (LAB_COUNT - lab - 1)
            wait_until(f"the levels are {expected}", lambda expected=expected: get_lab_levels(pool) == expected)
            if lab == 1:
                wait_until(
                    "a node of level 6 drops a message",
                    lambda: any(pool.read_metric("unknown_messages_total").values()),
                )

        restart_node(pool, RETURNING_NODE, {})
        wait_until("the node has returned to level 6", lambda: get_lab_levels(pool)[3] == [6, 7])
        pool.wait_for_five_copies()
        with pytest.raises(CommandError, match=f"lack level 7 and would stop: {RETURNING_NODE};"):
            sign_activation(pool, certificate)
        assert pool.get_status()["active_level"] == 6

        CommandClient(pool.directory, 0, NEXT_LEVEL).run_command("pool", "publish", certificate, "--force")
        wait_until("the node of level 6 has stopped", lambda: RETURNING_NODE not in pool.get_process_ids())
        with pytest.raises(CommandError, match="the pool has activated level 7, but this program has level 6"):
            start_node(pool, RETURNING_NODE, {})
        start_node(pool, RETURNING_NODE, NEXT_LEVEL)
        assert pool.get_status()["active_level"] == 7

        stop_node(pool, "lab-00.n00")
        files = read_store_files(pool, "lab-00.n00")
        with pytest.raises(CommandError, match="the data directory has format version 7"):
            start_node(pool, "lab-00.n00", {})
        assert read_store_files(pool, "lab-00.n00") == files
        start_node(pool, "lab-00.n00", NEXT_LEVEL)

    # A task also needs its worker's node, so only record operations must be answered.
    operations = [operation for operation in pool.history if "namespace" in operation]
    assert [operation for operation in operations if operation["status"] not in ANSWERED_STATUSES] == []
    pool.wait_for_five_copies()
    assert pool.list_violations() == []
