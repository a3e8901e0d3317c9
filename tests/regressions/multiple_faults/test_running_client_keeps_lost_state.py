"""A possible loss removes a namespace or a snapshot, and the owner creates another one of that name. Clients that have
used the lost one must use the new one, or refuse. With `--control` they start after the loss.
"""

import contextlib
import shutil

import jesper

from regressions.harness.pool import Pool
from regressions.harness.possible_loss import erase_disks_and_accept_loss
from regressions.harness.support import wait_until


@contextlib.contextmanager
def lose_writes(pool, address):
    """Loses the writes of the `with` block, and deletes the watermarks of their heads."""
    pool.wait_until_replicated(address)
    replicas = pool.locate_key(address)["replicas"]
    pool.stop_nodes(replicas[:2])
    yield
    for path in pool.directory.glob("lab-00/state/watermarks-*/*"):
        path.unlink()
    erase_disks_and_accept_loss(pool, replicas[2:])
    for path in pool.directory.glob("lab-*/state/watermarks-*"):
        shutil.rmtree(path)


def test_recreated_namespace_gets_plaintext(is_control):
    with Pool("--labs=7", "--nodes-per-lab=1", timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "other")
        client = jesper.Client(pool.get_config(), timeout=60)
        with lose_writes(pool, "lab-00:other/key"):
            pool.run_checked("namespace", "create", "raw", "--shared")
            if not is_control:
                client.put("lab-00:raw/first", b"public")
        pool.run_checked("namespace", "create", "raw")

        # A client relies on a visibility for 5 s.
        def is_encrypted():
            client.put("lab-00:raw/key", b"secret")
            return pool.run_command("get", "lab-00:raw/key", lab="lab-01").returncode == 8

        assert wait_until(is_encrypted, 60, 1), "another lab reads the values of the private namespace"


def test_recreated_snapshot_serves_lost_one(is_control):
    with Pool("--labs=7", "--nodes-per-lab=1", timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared")
        pool.save_value("lab-00:raw/key", "old")
        client = jesper.Client(pool.get_config("lab-01"), timeout=60)
        with lose_writes(pool, "lab-00:raw/key"):
            pool.run_checked("snapshot", "create", "paper", "--namespace=raw")
            if not is_control:
                client.get("lab-00:raw@paper/key")
        pool.save_value("lab-00:raw/key", "corrected")
        pool.run_checked("snapshot", "create", "paper", "--namespace=raw")
        # The watermarks in its memory can make the running client refuse the range until its restart.
        with contextlib.suppress(jesper.VerificationError):
            assert client.get("lab-00:raw@paper/key").value == b"corrected"
        assert jesper.Client(pool.get_config("lab-01"), timeout=60).get("lab-00:raw@paper/key").value == b"corrected"
