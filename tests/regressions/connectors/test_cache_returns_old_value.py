"""A read behind `simplecache::` starts after a confirmed write of "new", and must return it."""

import fsspec
import jesper

from regressions.harness.pool import Pool
from regressions.harness.support import require

ADDRESS = "lab-00:raw/a"


def create_cache(pool, value, cache_directory):
    """Starts `pool` and saves `value`. Returns a cache of that pool."""
    pool.start_all()
    pool.run_checked("namespace", "create", "raw")
    pool.save_value(ADDRESS, value)
    options = {"config": str(pool.get_config()), "timeout": 60}
    return fsspec.filesystem(
        "simplecache", target_protocol="jesper", target_options=options, cache_storage=str(cache_directory)
    )


def test_cache_misses_external_write(is_control):
    """A `Client` writes, and then another process. `--control` writes through fsspec."""
    with Pool(timeout="60s") as pool:
        cache = create_cache(pool, "old", pool.root / "cache")
        client = jesper.Client(pool.get_config(), timeout=60)
        values = []
        for write_value in [client.put, lambda address, value: pool.save_value(address, value.decode())]:
            cache.fs.pipe(ADDRESS, b"old")
            require(cache.cat_file(ADDRESS) == b"old", "the read before the write did not return the old value")
            (cache.fs.pipe if is_control else write_value)(ADDRESS, b"new")
            values.append(cache.cat_file(ADDRESS))
        assert values == [b"new", b"new"], f"expected the new value after both writes; got {values}"


def test_shared_cache_storage_mixes_pools(is_control):
    """Two pools have the same key. `--control` gives each its own `cache_storage`."""
    with Pool(timeout="60s") as first_pool:
        create_cache(first_pool, "old", first_pool.root / "cache").cat_file(ADDRESS)
        first_pool.stop_nodes(first_pool.nodes)
        with Pool(timeout="60s") as second_pool:
            cache_directory = (second_pool if is_control else first_pool).root / "cache"
            value = create_cache(second_pool, "new", cache_directory).cat_file(ADDRESS)
            assert value == b"new", f"expected the second pool's value; got {value}"
