"""A large put that ends in a version conflict must not give a key that was never written a version later.

The control makes that put with the admin's key, which has the purge permission.
"""

from regressions.harness.pool import Pool
from regressions.harness.support import MIB, describe_result, require

ADDRESS = "lab-00:raw/scan"


def test_conflicting_put_writes_tombstone(is_control):
    with Pool() as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        pool.run_checked("user", "add", "alice", "--lab-dir", pool.get_lab_directory())
        config = pool.get_config(user=None if is_control else "alice")
        result = pool.run_command("put", "-", ADDRESS, "--if-version", 3, input_bytes=bytes(2 * MIB), config=config)
        require(result.returncode == 5, f"the first put gave {describe_result(result)}")
        require(pool.run_command("history", ADDRESS).returncode == 3, "the key has a history before the collection")
        # A node runs the same pass once a minute.
        pool.run_checked("gc")
        history = [
            (row["version"], row["state"], row["author_name"]) for row in pool.query_json("history", ADDRESS) or []
        ]
        result = pool.run_command("put", "-", ADDRESS, "--if-version", 0, input_text="1", config=config)
        assert not history and result.returncode == 0, (
            f"expected no history and a saved `put --if-version 0`; got {history} and {describe_result(result)}"
        )
