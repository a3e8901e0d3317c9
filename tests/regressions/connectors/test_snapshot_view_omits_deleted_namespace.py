"""A recursive listing or download of a lab's snapshot through fsspec must be complete, or raise.

One namespace is emptied and deleted after the snapshot. `--control` only empties it.
"""

import fsspec
import jesper

from regressions.harness.pool import Pool


def check_snapshot(pool, is_control):
    client = jesper.Client(str(pool.get_config()))
    for namespace in ["raw", "results"]:
        client.create_namespace(namespace)
        client.put(f"lab-00:{namespace}/a.csv", b"12.5")
    client.create_snapshot("paper")
    client.delete("lab-00:results/a.csv")
    if not is_control:
        client.delete_namespace("results")
    filesystem = fsspec.filesystem("jesper", config=str(pool.get_config()), snapshot="paper")
    assert filesystem.cat("lab-00/results/a.csv") == b"12.5"
    expected_paths = ["lab-00/raw/a.csv", "lab-00/results/a.csv"]
    try:
        listings = {"find": filesystem.find("lab-00"), "glob": filesystem.glob("lab-00/*/a.csv")}
    except jesper.JesperError:
        assert not is_control
        return []
    return [
        f"{name}: expected {expected_paths}; got {paths}" for name, paths in listings.items() if paths != expected_paths
    ]


def test_snapshot_view_omits_deleted_namespace(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_snapshot(pool, is_control)
    assert not violation, violation
