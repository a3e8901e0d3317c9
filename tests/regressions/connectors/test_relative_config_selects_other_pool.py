"""A relative `config` in `storage_options` must name the file in the current working directory.

Two pools have the same lab names, as all pools of `jesper dev up` do. `--control` passes absolute paths.
"""

import os

import fsspec
import jesper

from regressions.harness.pool import Pool

URL = "jesper://lab-00:raw/sample"


def check_pools(first_pool, is_control):
    failures = []
    with Pool() as second_pool:
        second_pool.start_all()
        for pool, value in [(first_pool, b"first"), (second_pool, b"second")]:
            client = jesper.Client(str(pool.get_config()))
            client.create_namespace("raw")
            client.put("lab-00:raw/sample", value)
            os.chdir(pool.root)
            config = str(pool.get_config()) if is_control else "pool/lab-00/client.toml"
            with fsspec.open(URL, config=config) as file:
                if (actual := file.read()) != value:
                    failures.append(f"read: expected {value}; got {actual}")
            with fsspec.open(URL + ".new", "wb", config=config) as file:
                file.write(value)
            if not list(client.list("lab-00:raw/sample.new")):
                failures.append(f"write: expected the file in the {value.decode()} pool; it is absent there")
    return failures


def test_relative_config_selects_other_pool(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_pools(pool, is_control)
    assert not violation, violation
