"""One replica group at the end of a namespace has no quorum. Expired versions in the namespace's healthy shards must
still be removed.

With `--control` the pool stays up. `gc` may fail in both cases; only the removals in the healthy shards count.
"""

import time

import jesper
import pytest

from regressions.harness.host_pool import HostPool, start_with_namespace
from regressions.harness.support import require, wait_until

KEYS = [f"lab-00:raw/{index:04}" for index in range(900)]
RETENTION_SECONDS = 5


def select_fault(pool):
    """Returns the keys of the first group and three replicas that only a later group has, or None."""
    locations = [(key, pool.locate_key(key)) for key in KEYS[::20]]
    healthy_replicas = set(locations[0][1]["replicas"])
    for _, location in reversed(locations):
        nodes = sorted(set(location["replicas"]) - healthy_replicas)
        if len(nodes) < 3:
            continue
        has_quorum = lambda other: len(set(other["replicas"]) - set(nodes[:3])) >= 4
        if all(has_quorum(pool.locate_key(f"lab-00:{name}")) for name in ["raw/", "a/a"]):
            first_index = next(index for index, (_, other) in enumerate(locations) if not has_quorum(other))
            return [key for key, _ in locations[:first_index]], nodes[:3]


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="one shard without a quorum ends the pass", strict=False)
def test_unavailable_shard_stops_retention(is_control):
    arguments = ["--limit", "split_record_count=100"]
    with HostPool(2, other_node_count=4, lab_count=8, arguments=arguments) as pool:
        start_with_namespace(pool)
        client = jesper.Client(pool.directory / "lab-00" / "client.toml")
        for value in [b"v1", b"v2"]:
            client.put_many([(key, value) for key in KEYS])
        time.sleep(15)
        healthy_keys, nodes = select_fault(pool) or (None, None)
        require(healthy_keys, "no two groups differ in three replicas")
        pool.run_checked("namespace", "retention", "raw", "1h", timeout="20s")
        for node in [] if is_control else nodes:
            pool.stop_node(node)
        pool.run_checked("namespace", "retention", "raw", f"{RETENTION_SECONDS}s", timeout="20s")
        time.sleep(2 * RETENTION_SECONDS)
        count_old_versions = lambda: sum(
            pool.run_command("get", "--version", "1", key).returncode == 0 for key in healthy_keys
        )
        for _ in range(3):
            result = pool.run_command("gc", timeout="5s")
            if count_old_versions() == 0:
                return
        client.put(healthy_keys[0], b"v3")
        assert wait_until(lambda: count_old_versions() == 0, 20, 2), (
            f"expected no version 1 in the shards that accept writes; {count_old_versions()} of {len(healthy_keys)} sampled "
            f"keys keep it after three `gc` runs, which exit with {result.returncode}: {result.stderr[:250]!r}"
        )
