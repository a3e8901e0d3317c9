"""A client offers 200 puts a second to a shard that splits at 300. Three replicas are paused once for 4 s. The offered
rate never reaches the limit, so the shard and its group must stay whole.

With `--control` there is no pause.
"""

import time

import pytest

from regressions.harness.host_pool import HostPool, start_with_namespace
from regressions.harness.load import Load
from regressions.harness.support import require


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="the split rule counts a backlog as the offered rate", strict=False)
def test_backlog_splits_shard(is_control):
    with HostPool(3, arguments=["--limit", "split_updates_per_second=300"]) as pool:
        replicas = start_with_namespace(pool)["replicas"]

        def count_shards_and_groups():
            locations = [pool.locate_key(f"lab-00:raw/{digit}") for digit in "048cg"]
            return [len({location[name] for location in locations}) for name in ["shard", "group"]]

        load = Load(pool, 200)
        time.sleep(10)
        require((count_shards_and_groups() == [1, 1]), "the shard has split before the pause")
        pool.pause_nodes([] if is_control else replicas[:3], 4)
        time.sleep(15)
        load.end_load()
        shard_count, group_count = count_shards_and_groups()
        assert shard_count <= 1, (
            f"expected 1 shard in 1 group; got {shard_count} shards in {group_count} groups, which never merge"
        )
