"""Backups of data directories, and failovers that a test interrupts between the promises and the term's start."""

import shutil
import signal
import time

from regressions.harness.disk_faults import count_occurrences
from regressions.harness.network_faults import enable_firewall
from regressions.harness.support import MissedTriggerError, require_within, wait_until

ADDRESS = "lab-00:data/key"


def create_backups(pool, nodes):
    """Copies the data directories of the running `nodes`, which are paused meanwhile."""
    pool.signal_nodes(nodes, signal.SIGSTOP)
    for node in nodes:
        shutil.copytree(pool.get_data_directory(node), pool.root / node)
    pool.signal_nodes(nodes, signal.SIGCONT)


def restore_backups(pool, nodes):
    for node in nodes:
        shutil.rmtree(pool.get_data_directory(node))
        shutil.move(pool.root / node, pool.get_data_directory(node))


def verify_logs_with(pool, address, nodes, helpers):
    """Starts the replicas `nodes` of `address` and the `helpers`, and kills those once `nodes` have verified their logs.

    A node saves its peers' log positions only after 10 s, so the helpers then know of no later one than before.
    """
    pool.start_nodes([*helpers, *nodes])
    shard_id = bytes.fromhex(pool.locate_key(address, timeout="60s")["shard"])

    def has_caught_up(node):
        return count_occurrences(pool, node, shard_id) and pool.get_metrics(node).get("catching_up_shards") == 0

    require_within(lambda: all(map(has_caught_up, nodes)), 60, f"{nodes} to catch up")
    pool.stop_nodes(helpers)


def start_with_second_writer(pool):
    """Saves "old" while the owner's preferred node is stopped. Returns that node, the writer and the replicas."""
    enable_firewall(pool)
    pool.start_all()
    pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
    # The preferred node can still take over from the one that started first.
    time.sleep(5)
    location = pool.locate_key(ADDRESS)
    (second_writer,) = set(pool.list_lab_nodes("lab-00")) - {location["writer"]}
    pool.stop_node(location["writer"])
    pool.save_value(ADDRESS, "old", timeout="60s")
    return location["writer"], second_writer, location["replicas"]


def wait_for_term_start(pool, candidate):
    """Returns whether the running process of `candidate` has started a term before the timeout."""
    has_started = lambda: pool.get_metrics(candidate).get("started_terms_total", 0) > 0
    return wait_until(has_started, 60, 0.02)


def start_campaign(pool, candidate, shard, promisers):
    """Starts the node `candidate`, and returns once the logs of all `promisers` have a further promise for `shard`."""
    marker = b"vote/" + bytes.fromhex(shard)
    counts = {node: count_occurrences(pool, node, marker) for node in promisers}
    pool.start_node(candidate)
    for node, count in counts.items():
        if not wait_until(lambda: count_occurrences(pool, node, marker) > count, 30, 0.02):
            raise MissedTriggerError(f"{candidate} does not campaign, so it is not the preferred node")
