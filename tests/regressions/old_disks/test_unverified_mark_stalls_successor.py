"""A restarted replica that compared too few members passes its unverified mark to the shard's successor, which stalls."""

import signal
import time

import pytest

from regressions.harness.membership import add_node, retire_node
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require, require_within, wait_until, write_files

from .support import ADDRESS

pytestmark = pytest.mark.xfail(strict=False, reason="the successor inherits the unverified mark")


def save_first_value(pool):
    pool.start_all()
    pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
    pool.save_value(ADDRESS, "value")


def restart_nodes(pool, nodes):
    pool.stop_nodes(nodes, signal.SIGTERM)
    pool.start_nodes(nodes)
    pool.wait_until_listening(nodes)


def check_progress(pool, timeout="20s"):
    """Returns whether a put and a get of `ADDRESS` succeed from an empty state directory."""
    config = pool.create_client("lab-00")
    result = pool.put_value(ADDRESS, "value", config=config, timeout=timeout)
    return result.returncode == 0 and pool.get_value(ADDRESS, config, timeout)[0] == 0


def test_rebooted_survivors_stall_forced_seal(is_control):
    """Three replicas are retired, two of their labs stay offline, and the other two replicas reboot.

    --control leaves them running.
    """
    with Pool("--labs=6", "--nodes-per-lab=2", "--first-lab-nodes=1", "--limit=repair_grace_ms=15s") as pool:
        save_first_value(pool)
        replicas = pool.locate_key(ADDRESS)["replicas"]
        survivors, destroyed = replicas[:2], replicas[2:]
        offline = [node for lost in destroyed[:2] for node in pool.list_lab_nodes(lost.split(".")[0]) if node != lost]
        time.sleep(2)
        pool.stop_nodes(destroyed + offline)
        restart_nodes(pool, [] if is_control else survivors)
        time.sleep(3)
        for node in destroyed:
            lab, name = node.split(".")
            options = ["--force", "--without-quorum", "--lab-dir", pool.directory / lab]
            result = pool.run_command("node", "retire", name, *options, lab=lab)
            print(describe_result(result))

        def attempt_recovery():
            config = pool.create_client("lab-00")
            for command in [["repair", "--force"], ["accept-loss"]]:
                pool.run_command(*command, config=config, timeout="3s")
            return check_progress(pool, "3s")

        assert wait_until(attempt_recovery, 60), "the successor of the forced seal serves no requests"


def test_past_reboot_stalls_repair(is_control):
    """Two replicas are retired, and two others reboot together. A replacement node later pauses during its repair.

    --control reboots the two replicas sequentially.
    """
    with Pool("--labs=6", "--nodes-per-lab=1", "--limit=split_record_count=20") as pool:
        save_first_value(pool)
        write_files(pool.root / "source", {f"file-{index:04}": "value" for index in range(600)})
        pool.run_checked("sync", "source", "lab-00:data/", timeout="60s")
        time.sleep(5)
        replicas = pool.nodes[1:]
        for node in replicas[3:]:
            pool.stop_node(node)
            retire_node(pool, node)
        for nodes in [replicas[:1], replicas[1:2]] if is_control else [replicas[:2]]:
            restart_nodes(pool, nodes)
            time.sleep(6)
        list_keys = lambda: pool.run_command("ls", "lab-00:data/", config=pool.create_client("lab-00"), timeout="30s")
        require(check_progress(pool) and list_keys().returncode == 0, "no progress after the reboots")
        time.sleep(5)
        get_seal_count = lambda: pool.get_metrics(pool.nodes[0]).get("certified_seals_total", 0)
        seal_count = get_seal_count()
        replacement = add_node(pool, replicas[3].split(".")[0], "replacement")
        pool.start_node(replacement)
        require_within(lambda: get_seal_count() > seal_count, 60, "the first move", 0.005)
        # Like a power loss, SIGSTOP closes no connection.
        pool.signal_nodes([replacement], signal.SIGSTOP)
        time.sleep(5)
        result = list_keys()
        assert result.returncode == 0, describe_result(result)
