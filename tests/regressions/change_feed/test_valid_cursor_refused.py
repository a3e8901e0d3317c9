"""A valid watch cursor must resume in any client while a replica lags.

The first pass of a watch reads its pages at different heads, because another namespace is written meanwhile. One replica
is cut off from the other nodes before those writes; each replica gets one round. The control leaves the links intact.
"""

import shutil
import subprocess
import time

from regressions.harness.network_faults import enable_firewall, heal_partitions, partition_nodes
from regressions.harness.pool import Pool

KEY_COUNT = 3500
RESUMPTION_COUNT = 5


def create_cursor(pool, lagging_node):
    """Runs a first `watch --once` during which another namespace is written. Returns the path of its cursor."""
    cursor = pool.root / "first.cursor"
    cursor.unlink(missing_ok=True)
    # The full pipe blocks the watch after it has read its first two pages.
    watch = subprocess.Popen(
        pool.build_command("watch", "lab-00:feed/", "--cursor", cursor, "--once"), stdout=subprocess.PIPE, text=True
    )
    pool.clients.append(watch)
    watch.stdout.readline()
    time.sleep(0.5)
    if lagging_node:
        partition_nodes(pool, [lagging_node], [node for node in pool.nodes if node != lagging_node])
    pool.query_checked("put", "-", "lab-00:other/key", input_text="value")
    row_count = 1 + len(watch.stdout.readlines())
    if watch.wait() or row_count != KEY_COUNT:
        raise RuntimeError(f"the first watch exited with {watch.returncode} after {row_count} rows")
    return cursor


def check_scenario(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1") as pool:
        enable_firewall(pool)
        pool.start_all()
        for namespace in ("feed", "other"):
            pool.query_checked("namespace", "create", namespace, "--shared")
        source = pool.root / "source"
        source.mkdir()
        for index in range(KEY_COUNT):
            (source / f"{index:05}").write_text("value")
        pool.query_checked("sync", source, "lab-00:feed/", timeout="60s")
        for replica in pool.nodes[1:]:
            heal_partitions()
            time.sleep(6)
            cursor = create_cursor(pool, None if is_control else replica)
            time.sleep(2)
            failures = []
            for _ in range(RESUMPTION_COUNT):
                # The cursor moves to a client that has no state.
                shutil.rmtree(pool.directory / "lab-01" / "state", ignore_errors=True)
                copy = shutil.copy(cursor, pool.root / "copy.cursor")
                result = pool.run_command("watch", "lab-00:feed/", "--cursor", copy, "--once", lab="lab-01")
                failures += [result] * ("does not include the cursor" in result.stderr)
            if failures:
                print(failures[0].stderr.strip())
                print(
                    f"expected {RESUMPTION_COUNT} resumptions of a valid cursor while {replica} lags; "
                    f"got {len(failures)} refusals as expired, with exit code {failures[0].returncode}"
                )
                return 1
        print("every resumption accepted the cursor")
        return 0


def test_valid_cursor_refused(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
