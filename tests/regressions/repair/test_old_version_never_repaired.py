"""A corrupt value that is more than about 15,000 versions old is never repaired, and blocks every copy of its shard.

Four replicas each have one flipped bit, in four different versions, so every version has three intact copies.
The fifth replica starts with an empty disk. The control flips the bits in recent versions.
"""

import asyncio
import time

import jesper

from regressions.harness.disk_faults import count_occurrences, flip_bit
from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

ADDRESS = "lab-00:raw/counter"
VERSION_COUNT = 20_000
REPAIR_TIMEOUT_SECONDS = 100


def create_value(index):
    return b"VALUE-%08d-END" % index


async def write_versions(config_path):
    async with jesper.AsyncClient(config_path, timeout=30) as client:
        await client.create_namespace("raw", shared=True)
        for start in range(0, VERSION_COUNT, 500):
            await asyncio.gather(*(client.put(ADDRESS, create_value(index)) for index in range(start, start + 500)))


def check_scenario(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, is_text=False, timeout="5s") as pool:
        pool.start_all()
        asyncio.run(write_versions(str(pool.get_config())))
        time.sleep(3)
        *source_nodes, emptied_node = pool.nodes[1:]
        first_index = VERSION_COUNT - 1000 if is_control else 100
        corrupt_values = {node: create_value(first_index + index) for index, node in enumerate(source_nodes)}
        for node, value in corrupt_values.items():
            flip_bit(pool, node, value)
        pool.stop_node(emptied_node)
        pool.erase_disk(emptied_node)
        pool.start_node(emptied_node)

        def list_unrepaired_nodes():
            return [node for node, value in corrupt_values.items() if not count_occurrences(pool, node, value)]

        def has_five_copies():
            return list(pool.get_status().get("copy_counts", {})) == ["5"]

        time.sleep(5)
        wait_until(
            lambda: has_five_copies() and len(list_unrepaired_nodes()) < len(source_nodes), REPAIR_TIMEOUT_SECONDS, 2
        )
        unrepaired_nodes, status = list_unrepaired_nodes(), pool.get_status()
        for node in source_nodes:
            metrics = pool.get_metrics(node)
            print(
                f"{node}: corrupt_values {metrics.get('corrupt_values_total')}, "
                f"repaired_values {metrics.get('repaired_values_total')}"
            )
        print(
            f"expected repaired values and five copies of each shard within {REPAIR_TIMEOUT_SECONDS} s; "
            f"got {len(unrepaired_nodes)} of 4 values unrepaired, and copy_counts {status.get('copy_counts')}"
        )
        return int(len(unrepaired_nodes) == len(source_nodes) or list(status.get("copy_counts", {})) != ["5"])


def test_old_version_never_repaired(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
