"""Five labs replace their node at the same time with `node drain --wait` and `node retire`, without --force.

The new machines lose power just before the move's seal, and restart with intact disks at most 10 s later.
The control has the same power loss, and retires the old nodes only after `jesper status` says healthy.
"""

import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import jesper

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import HarnessError, describe_status, measure_wait, wait_until

ROUND_COUNT = 6
# The writer asks its learners for reports every 0.3 s, and proposes the seal 0.3 s after reports that show a copy.
POWER_LOSS_DELAY_SECONDS = 0.33
MAX_DURATION_SECONDS = 100


def write_values(pool, prefix, saved_keys, stop_event):
    client = jesper.Client(pool.get_config("lab0"), timeout=2)
    for index in range(20000):
        if stop_event.wait(0.01):
            break
        try:
            client.put(f"lab0:raw/{prefix}-{index}", b"value")
            saved_keys.append(f"lab0:raw/{prefix}-{index}")
        except jesper.JesperError:
            pass


def retire_node(pool, node, is_control):
    lab, name = node.split(".")
    if (
        measure_wait(
            lambda: pool.run_admin(lab, "node", "drain", name, "--wait", should_check=False).returncode == 0, 60
        )
        is None
    ):
        raise HarnessError(f"cannot drain {node}")
    if is_control:
        pool.wait_until_healthy()
    if (
        measure_wait(lambda: pool.run_admin(lab, "node", "retire", name, should_check=False).returncode == 0, 60)
        is None
    ):
        raise HarnessError(f"cannot retire {node}")


def check_pool(pool, is_control):
    pool.found_pool(6, 1)
    pool.run_client("lab0", "namespace", "create", "raw", should_check=True)
    saved_keys, start = [], time.monotonic()
    for index in range(ROUND_COUNT):
        if time.monotonic() - start > MAX_DURATION_SECONDS:
            break
        old_nodes = [f"{lab}.n{index}" for lab in pool.labs[1:]]
        new_nodes = [pool.add_node(lab, f"n{index + 1}") for lab in pool.labs[1:]]
        for node in new_nodes:
            pool.deploy_node(node)
        time.sleep(2)
        pool.wait_until_healthy()
        for lab in pool.labs:
            # Stores the new nodes in each lab directory's pool.updates.
            pool.run_admin(lab, "user", "list")
        stop_event = threading.Event()
        with ThreadPoolExecutor(6) as executor:
            try:
                # The restart only makes lab0's shard the last one to move, as the largest shard would be.
                pool.stop_node("lab0.n0")
                retirements = [executor.submit(retire_node, pool, node, is_control) for node in old_nodes]
                wait_until(lambda: all(pool.get_metrics(node).get("replica_shards") == 4 for node in new_nodes), 20)
                pool.start_node("lab0.n0")
                executor.submit(write_values, pool, index, saved_keys, stop_event)
                wait_until(lambda: all(pool.get_metrics(node).get("live_records") for node in new_nodes), 10, 0.005)
                time.sleep(POWER_LOSS_DELAY_SECONDS)
                # A machine without power is silent: its peers see no closed connection at first.
                for node in new_nodes:
                    pool.processes[node].send_signal(signal.SIGSTOP)
                time.sleep(1)
                for node in new_nodes:
                    pool.stop_node(node, signal.SIGKILL)
            finally:
                stop_event.set()
            retired_count = len(wait(retirements, 10).done)
            for node in new_nodes:
                pool.start_node(node)
            for retirement in retirements:
                retirement.result()
        for node in old_nodes:
            pool.stop_node(node)
            shutil.rmtree(pool.get_node_directory(node))
        print(
            f"round {index}: {len(saved_keys)} saved writes; {retired_count} retirements succeeded during the power loss"
        )

        def list_loss_problems():
            return [problem for problem in pool.get_status()["problems"] if problem["kind"] == "possible_loss"]

        wait_until(lambda: pool.get_status()["health"] == "healthy" or list_loss_problems(), 40, 1)
        if list_loss_problems():
            time.sleep(5)
            print(describe_status(pool.get_status()))
            pool.run_client("lab0", "accept-loss")
            shutil.rmtree(pool.directory / "lab0" / "state")
        pool.wait_until_healthy()
        results = jesper.Client(pool.get_config("lab0")).get_many(saved_keys)
        lost_count = sum(isinstance(result, jesper.NotFoundError) for result in results)
        if lost_count:
            return f"expected all {len(saved_keys)} saved writes after retirements without --force; got {lost_count} proved absent"
    return None


def test_retire_before_new_replicas_hold_data(is_control):
    with FoundedPool() as pool:
        violation = check_pool(pool, is_control)
    assert not violation, violation
