"""Each result of a Python read with `allow_stale=True` must have `is_stale`.

`--control` checks only `get`.
"""

import jesper

from regressions.harness.pool import Pool

ADDRESS = "lab-00:raw/sample"


def check_labels(pool, is_control):
    client = jesper.Client(str(pool.get_config()))
    client.create_namespace("raw")
    client.put(ADDRESS, b"12.5")
    results = {"get": [client.get(ADDRESS, allow_stale=True)]}
    if not is_control:
        reader = client.open_reader(ADDRESS, allow_stale=True)
        results |= {
            "get_file": [client.get_file(ADDRESS, pool.root / "sample", allow_stale=True)],
            "open_reader": [reader, reader.info],
        }
    return [
        f"{name}(allow_stale=True): expected is_stale == True; the result has no such label"
        for name, objects in results.items()
        if not any(getattr(result, "is_stale", False) for result in objects)
    ]


def test_stale_file_read_has_no_label(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_labels(pool, is_control)
    assert not violation, violation
