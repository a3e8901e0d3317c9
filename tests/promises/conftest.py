import shutil

import pytest
from pool_seeds import build_seed_options

from dev_pool import DevPool


@pytest.fixture
def start_pool(tmp_path, request):
    pools = []

    def start(lab_count=8, layout=(), **limits):
        pools.append(DevPool(tmp_path / f"pool-{len(pools)}", lab_count))
        pools[-1].start_pool(*layout, *build_seed_options(request.node.name), **limits)
        return pools[-1]

    yield start
    for pool in pools:
        pool.stop_pool()
        for data_directory in pool.directory.glob("lab-*/nodes/*/data"):
            shutil.rmtree(data_directory)
