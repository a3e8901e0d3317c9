"""After `jesper snapshot delete`, a Python client must report the snapshot as missing.

The client has read from the snapshot before. `--control` omits that read.
"""

import fsspec
import jesper

from regressions.harness.pool import Pool

ADDRESS = "lab-00:raw/sample"


def check_snapshot(pool, is_control):
    client, failures = jesper.Client(str(pool.get_config())), []
    client.create_namespace("raw")
    client.put(ADDRESS, b"12.5")
    client.create_snapshot("paper")
    filesystem = fsspec.filesystem("jesper", config=str(pool.get_config()), snapshot="paper")
    calls = {
        "Client.get": lambda: client.get(ADDRESS, snapshot="paper").value,
        "fsspec cat": lambda: filesystem.cat(ADDRESS),
    }
    if not is_control:
        for call in calls.values():
            call()
    pool.run_checked("snapshot", "delete", "paper")
    for name, call in calls.items():
        try:
            failures.append(f"{name}: expected an error for the deleted snapshot; got {call()!r}")
        except jesper.JesperError:
            pass
    return failures


def test_deleted_snapshot_stays_readable(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_snapshot(pool, is_control)
    assert not violation, violation
