"""A long-running Python client creates a snapshot after a newly added node has signed a split of its lab's shard.

The command line uses the same client.toml meanwhile. In the control, the Python client has a state directory of its own.
"""

import json
import time

import jesper

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import HarnessError, measure_wait


def locate_key(pool, key):
    return json.loads(pool.run_client("lab0", "--json", "locate", f"lab0:{key}", should_check=True).stdout)


def check_pool(pool, is_control):
    pool.found_pool(6, 1, "--limit", "split_record_count=10")
    pool.run_client("lab0", "namespace", "create", "data", "--shared", should_check=True)
    config = pool.get_config("lab0")
    if is_control:
        config = config.with_name("python.toml")
        config.write_text(pool.get_config("lab0").read_text().replace('"state"', '"python-state"'))
    client = jesper.Client(config)
    client.put("lab0:data/key00", b"value")

    # The new node writes while the old one is stopped for maintenance, and is then stopped in turn.
    pool.deploy_node(pool.add_node("lab0", "n1"))
    pool.wait_until_healthy()
    pool.stop_node("lab0.n0")
    first_shard = locate_key(pool, "data/key00")["shard"]
    for index in range(1, 12):
        pool.put_value("lab0", f"data/key{index:02}", "value", should_check=True)
    if measure_wait(lambda: locate_key(pool, "data/key00")["shard"] != first_shard, 30) is None:
        raise HarnessError("the shard did not split")
    pool.start_node("lab0.n0")
    time.sleep(3)
    pool.stop_node("lab0.n1")
    for key in ("data/key00", "data/key11"):
        pool.put_value("lab0", key, "value", should_check=True)

    client.get("lab0:data/key11", proof=pool.directory / "key.proof")
    root = client.create_snapshot("paper", namespace="data").root
    # An up-to-date client exports it, and the verifier has only the public pool.toml.
    pool.run_client("lab0", "snapshot", "export", "paper", "-o", "paper.snapshot", should_check=True)
    failures = []
    for arguments in (["verify", "key.proof"], ["snapshot", "verify", "paper.snapshot", "--root", root]):
        result = pool.run_command(*arguments, "--pool", "pool.toml")
        print(
            f"{' '.join(arguments[:3])}: exit code {result.returncode}: {(result.stdout + result.stderr).strip()[:250]}"
        )
        if result.returncode != 0:
            failures.append(" ".join(arguments[:3]))
    return f"expected honest files to verify with pool.toml; {failures} failed" if failures else None


def test_shared_state_breaks_snapshot(is_control):
    with FoundedPool() as pool:
        violation = check_pool(pool, is_control)
    assert not violation, violation
