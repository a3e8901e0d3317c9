"""Destroys one replica group, accepts the loss, uploads the source again with `sync`, and reads every file back."""

import os
import shutil
import time

from regressions.harness.pool import Pool
from regressions.harness.support import (
    MIB,
    MissedTriggerError,
    describe_result,
    describe_status,
    require_within,
)


def check_upload_after_loss(is_control):
    # On a busy machine, a second group forms only above 32 full shards.
    with Pool("--labs=14", "--nodes-per-lab=1", "--limit=split_record_count=4", is_json=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        source = pool.root / "source"
        source.mkdir()
        for index in range(130):
            # In the control, no value has chunks.
            (source / f"{index:03}").write_bytes(os.urandom(2 * MIB if index % 4 == 0 and not is_control else 100))
        pool.run_checked("sync", source, "lab-00:raw/data")

        def find_replicas(key):
            return frozenset(pool.query_checked("locate", f"lab-00:{key}")[0]["replicas"])

        def select_destroyed_nodes():
            """Returns the replicas of a group that shares at most two nodes with that of the namespace's record."""
            keys = (
                [f"raw/data/{index:03}" for index in range(0, 130, 8)]
                if is_control
                else [f"_chunks/{digit:x}" for digit in range(1, 16)]
            )
            kept = find_replicas("_namespaces/raw")
            return next((replicas for replicas in map(find_replicas, keys) if len(replicas & kept) <= 2), None)

        time.sleep(25)
        if not (destroyed := select_destroyed_nodes()):
            return "retry"
        for node in destroyed:
            pool.stop_node(node)
        for node in destroyed:
            pool.erase_disk(node)
            pool.start_node(node)

        def accept_losses():
            pool.run_command("repair", "--force")
            pool.run_command("accept-loss")
            status = pool.get_status("lab-00")
            print(describe_status(status))
            # A busy test machine causes `slow_node`.
            kinds = {problem["kind"] for problem in status["problems"]} - {"slow_node"}
            is_accepted = all(row["severity"] == "notice" for row in status["problems"] if row.get("owner") == "lab-00")
            shutil.rmtree(pool.directory / "lab-00/state", ignore_errors=True)
            return kinds == {"possible_loss"} and is_accepted and pool.run_command("ls", "lab-00:raw/").returncode == 0

        time.sleep(10)
        require_within(accept_losses, 300, "the acceptance of all losses", 2)
        for _ in range(2):
            upload = pool.run_command("sync", source, "lab-00:raw/data")
            print(f"upload: {describe_result(upload)}")
        download = pool.run_command("sync", "lab-00:raw/data", pool.root / "copy")
        if upload.returncode == 0 and download.returncode != 0:
            return (
                f"expected readable values after an upload that reports {upload.stdout.strip()!r}; "
                f"got exit code {download.returncode} and {download.stdout.strip()!r}: {download.stderr.splitlines()[-1]}"
            )
    return None


def check_suitable_pool(is_control):
    for _ in range(8):
        if (result := check_upload_after_loss(is_control)) != "retry":
            return result
    raise MissedTriggerError("no pool had a suitable placement")


def test_sync_skips_values_with_lost_chunks(is_control):
    violation = check_suitable_pool(is_control)
    assert not violation, violation
