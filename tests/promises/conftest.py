import shutil

import pytest

from dev_pool import DevPool


@pytest.fixture
def start_pool(tmp_path):
    pools = []

    def start(lab_count=8, layout=(), **limits):
        pools.append(DevPool(tmp_path / f"pool-{len(pools)}", lab_count))
        pools[-1].start_pool(*layout, **limits)
        return pools[-1]

    yield start
    for pool in pools:
        pool.stop_pool()
        for data_directory in pool.directory.glob("lab-*/nodes/*/data"):
            shutil.rmtree(data_directory)
