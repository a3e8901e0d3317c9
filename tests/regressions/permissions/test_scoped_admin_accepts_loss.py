"""A user whose scope is the namespace `notes` accepts a possible loss of a shard that holds only `raw`."""

import time

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require_within


def check_acceptance(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--limit=split_record_count=64", is_json=False) as pool:
        pool.start_all()
        for namespace in ["notes", "raw"]:
            pool.run_checked("namespace", "create", namespace)
        source = pool.root / "source"
        source.mkdir()
        for index in range(200):
            (source / f"{index:03}").write_text("value")
        pool.run_checked("sync", source, "lab-00:raw")
        permissions = "read,write" if is_control else "read,write,admin"
        if (
            pool.run_command(
                "user",
                "add",
                "carol",
                "--namespace=notes",
                f"--allow={permissions}",
                "--lab-dir",
                pool.directory / "lab-00",
                lab=None,
            ).returncode
            == 2
        ):
            return None
        time.sleep(6)
        for node in ["lab-03.n00", "lab-04.n00", "lab-05.n00"]:
            pool.stop_node(node)
        for node in ["lab-03.n00", "lab-04.n00", "lab-05.n00"]:
            pool.erase_disk(node)
            pool.start_node(node)

        def read_key():
            return pool.run_command("--timeout=3s", "get", "lab-00:raw/199")

        require_within(lambda: "accept-loss" in read_key().stderr, 90, "a possible loss")
        time.sleep(10)
        print(f"before: {describe_result(read_key())}")
        carol = pool.get_config(user="carol")
        print(f"get as carol: {describe_result(pool.run_command('get', 'lab-00:raw/199', config=carol))}")
        acceptance = pool.run_command("accept-loss", config=carol)
        print(f"accept-loss as carol: exit code {acceptance.returncode}\n{acceptance.stdout}{acceptance.stderr}")
        time.sleep(2)
        if (result := read_key()).returncode == 0:
            return f"expected raw/199 to be refused until a user with raw in its scope accepts the loss; got {describe_result(result)}"
    return None


def test_scoped_admin_accepts_loss(is_control):
    violation = check_acceptance(is_control)
    assert not violation, violation
