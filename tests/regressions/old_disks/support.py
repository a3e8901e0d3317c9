"""Backups of data directories, and failovers that a test interrupts between the promises and the term's start."""

import shutil
import signal
import time
from contextlib import contextmanager

from regressions.harness.disk_faults import count_occurrences
from regressions.harness.network_faults import enable_firewall
from regressions.harness.store_position import forget_store_positions
from regressions.harness.support import MissedTriggerError, require_within, wait_until

ADDRESS = "lab-00:data/key"


def create_backups(pool, nodes):
    """Copies the data directories of the running `nodes`, which are paused meanwhile."""
    pool.signal_nodes(nodes, signal.SIGSTOP)
    copy_directories(pool, nodes)
    pool.signal_nodes(nodes, signal.SIGCONT)


def copy_directories(pool, nodes):
    for node in nodes:
        shutil.copytree(pool.get_data_directory(node), pool.root / node)


def restore_backups(pool, nodes):
    forget_store_positions(pool, nodes)
    for node in nodes:
        shutil.rmtree(pool.get_data_directory(node))
        shutil.move(pool.root / node, pool.get_data_directory(node))


def swap_with_backups(pool, nodes):
    forget_store_positions(pool, nodes)
    for node in nodes:
        directory, backup, temporary = pool.get_data_directory(node), pool.root / node, pool.root / "swapped"
        directory.rename(temporary)
        backup.rename(directory)
        temporary.rename(backup)


def verify_logs_with(pool, address, nodes, helpers):
    """Starts the replicas `nodes` of `address` and the `helpers`, and kills those once `nodes` have verified their logs.

    It first creates backups of the helpers, for `hide_rollback`.
    """
    copy_directories(pool, helpers)
    pool.start_nodes([*helpers, *nodes])
    # A restarted writer needs the promises of four replicas.
    pool.save_value(address, "old", timeout="60s")

    def has_caught_up():
        (location,) = pool.query_checked("locate", "--lag", address, timeout="60s")
        return set(nodes) <= set(location["replicas"]) - set(location["lagging_replicas"])

    require_within(has_caught_up, 60, f"{nodes} to catch up")
    pool.stop_nodes(helpers)


@contextmanager
def hide_rollback(pool, restored, helpers):
    """Restores the stopped nodes `restored`, and runs the block with `helpers` that hold no receipt to prove that.

    It then stops all nodes and discards what `restored` and `helpers` have stored meanwhile. The log positions in it
    would make the helpers' current directories look like old disks.
    """
    restore_backups(pool, restored)
    copy_directories(pool, restored)
    swap_with_backups(pool, helpers if restored else [])
    yield
    pool.stop_nodes(pool.processes)
    restore_backups(pool, restored)
    swap_with_backups(pool, helpers if restored else [])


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
