"""A running `watch` must print every change, also if a shard splits between two pages of a scan."""

import json
import threading

from regressions.harness.pool import Pool
from regressions.harness.support import MissedTriggerError, wait_until, write_files

INITIAL_KEY_COUNT, SPLIT_RECORD_COUNT = 5000, 6000


def check_watch(is_control):
    layout = ("--labs", "6", "--nodes-per-lab", "1", "--limit", f"split_record_count={SPLIT_RECORD_COUNT}")
    with Pool(*layout, is_text=False) as pool:
        pool.start_all()

        def get_shard(key):
            return json.dumps(pool.query_checked("locate", f"lab-00:raw/{key}")[0]["shard"])

        def read_changes(max_line_count):
            for line in watcher.stdout:
                row = json.loads(line)
                versions[row["key"]] = row["version"]
                if len(versions) == max_line_count:
                    return

        pool.query_checked("namespace", "create", "raw", "--shared")
        source = pool.root / "source"
        write_files(source, {f"a{index:05}": b"1" for index in range(INITIAL_KEY_COUNT)})
        pool.query_checked("sync", source, "lab-00:raw/scans")
        first_key, last_key, versions = "scans/a00000", f"scans/a{INITIAL_KEY_COUNT - 1:05}", {}
        if get_shard(first_key) != get_shard(last_key):
            raise MissedTriggerError("the shard split before the watch started")

        # The consumer is slow: it is at line 2,100 when the shard splits. In the control it has read all lines.
        watcher = pool.start_command("watch", "lab-00:raw/scans/", lab="lab-01")
        read_changes(INITIAL_KEY_COUNT if is_control else 2100)
        write_files(pool.root / "other", {f"b{index:05}": b"1" for index in range(1100)})
        pool.query_checked("sync", pool.root / "other", "lab-00:raw/zother")
        if not wait_until(lambda: get_shard(first_key) != get_shard(last_key), 60):
            raise RuntimeError("the shard did not split within 60 s")
        threading.Thread(target=read_changes, args=(None,), daemon=True).start()
        if not wait_until(lambda: len(versions) == INITIAL_KEY_COUNT or watcher.poll() is not None, 30):
            raise RuntimeError(f"watch printed only {len(versions)} existing keys")

        changed_keys = [f"scans/a{index:05}" for index in range(0, INITIAL_KEY_COUNT, 250)]
        for key in changed_keys:
            pool.query_checked("put", "-", f"lab-00:raw/{key}", input_bytes=b"2")
        # An idle watcher reads each shard once per 30 s.
        list_missing_keys = lambda: [key for key in changed_keys if versions.get(key) != 2]
        wait_until(lambda: not list_missing_keys() or watcher.poll() is not None, 70)
        missing_keys = list_missing_keys()
        if missing_keys and watcher.poll() in (None, 0):
            return (
                f"expected all {len(changed_keys)} saved changes or an error; got no line for {len(missing_keys)} of them "
                f"({missing_keys[0]} to {missing_keys[-1]}) after 70 s, and watch still runs without an error"
            )


def test_watch_split_drops_range(is_control):
    violation = check_watch(is_control)
    assert not violation, violation
