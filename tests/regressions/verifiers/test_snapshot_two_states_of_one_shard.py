"""A snapshot of all namespaces must hold exactly one certified state of a shard."""

import itertools
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import write_files

FILE_COUNT, SNAPSHOTS_PER_ROUND, TIMEOUT_SECONDS = 80, 200, 100


def check_snapshots(is_control):
    # "2027" sorts before "_", and "raw" after it. In the control, both namespaces sort after it.
    namespaces = ["y2027" if is_control else "2027", "raw"]
    with Pool(is_text=False) as pool, ThreadPoolExecutor(4) as executor:
        pool.start_all()

        def upload_repeatedly(namespace):
            for index in itertools.takewhile(lambda _: not is_finished.is_set(), range(100_000)):
                pool.query_checked("sync", "--transfers", 3, pool.root / f"source{index % 2}", f"lab-00:{namespace}")

        def delay_replicas():
            """Pauses of a few milliseconds, as on a busy machine, make a client ask different replicas."""
            while not is_finished.wait(0.003):
                process = pool.processes[random.choice(pool.nodes[1:])]
                process.send_signal(signal.SIGSTOP)
                time.sleep(0.02)
                process.send_signal(signal.SIGCONT)

        def list_rows(name):
            return {
                f"{namespace}/{row['key']}": row
                for namespace in namespaces
                for row in pool.query_checked("ls", f"lab-00:{namespace}/", "--snapshot", name)
            }

        for source_index, namespace in enumerate(namespaces):
            pool.query_checked("namespace", "create", namespace, "--shared")
            write_files(
                pool.root / f"source{source_index}",
                {f"{index:03}": b"%d" % source_index for index in range(FILE_COUNT)},
            )
        deadline, snapshot_count = time.monotonic() + TIMEOUT_SECONDS, 0
        while time.monotonic() < deadline:
            is_finished = threading.Event()
            threads = [threading.Thread(target=upload_repeatedly, args=(namespace,)) for namespace in namespaces]
            threads.append(threading.Thread(target=delay_replicas))
            names = [f"s{snapshot_count + index}" for index in range(SNAPSHOTS_PER_ROUND)]
            for thread in threads:
                thread.start()
            try:
                list(executor.map(lambda name: pool.query_checked("snapshot", "create", name), names))
            finally:
                is_finished.set()
                for thread in threads:
                    thread.join()
            snapshot_count += len(names)
            keys = [f"{namespace}/{index:03}" for namespace in namespaces for index in range(FILE_COUNT)]
            if len({pool.query_checked("locate", f"lab-00:{key}")[0]["shard"] for key in (min(keys), max(keys))}) > 1:
                raise RuntimeError("the shard has split")
            histories = dict(zip(keys, executor.map(lambda key: pool.query_checked("history", f"lab-00:{key}"), keys)))
            for name, rows in zip(names, executor.map(list_rows, names)):
                newest_key = max(rows, key=lambda key: rows[key]["counter"], default=None)
                for key in keys if rows else []:
                    for omitted in histories[key][rows.get(key, {"version": 0})["version"] :][:1]:
                        if omitted["counter"] < rows[newest_key]["counter"]:
                            return (
                                f"expected one state of the shard in snapshot {name}; got {newest_key} at counter {rows[newest_key]['counter']} "
                                f"without version {omitted['version']} of {key} at the earlier counter {omitted['counter']} of that shard"
                            )
        print(f"{snapshot_count} snapshots are consistent")


@pytest.mark.cores(6)
def test_snapshot_two_states_of_one_shard(is_control):
    violation = check_snapshots(is_control)
    assert not violation, violation
