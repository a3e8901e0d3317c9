"""A recursive fsspec copy whose writes are all refused must raise.

`--control` creates the destination's namespace first.
"""

import fsspec
import jesper

from regressions.harness.pool import Pool


def check_copy(pool, is_control):
    client, filesystem = (
        jesper.Client(str(pool.get_config())),
        fsspec.filesystem("jesper", config=str(pool.get_config())),
    )
    client.create_namespace("raw")
    client.put_many((f"lab-00:raw/run/{index}", b"12.5") for index in range(20))
    try:
        # Without `shared`, this creates nothing and reports no error.
        filesystem.mkdir("lab-00:backup", **({"shared": False} if is_control else {}))
    except (jesper.JesperError, OSError):
        pass
    try:
        filesystem.copy("lab-00:raw/run", "lab-00:backup/run", recursive=True)
    except (jesper.JesperError, OSError):
        assert not is_control
        return []
    file_count = len(list(client.list("lab-00:backup/")))
    return [] if file_count == 20 else [f"expected 20 copies or an error; got a normal return and {file_count} copies"]


def test_recursive_copy_to_missing_namespace(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_copy(pool, is_control)
    assert not violation, violation
