"""A failed fsspec transaction must save none of its files.

`--control` uses only `write_text`.
"""

import fsspec
import jesper

from regressions.harness.pool import Pool


def check_transactions(pool, is_control):
    client, filesystem = (
        jesper.Client(str(pool.get_config())),
        fsspec.filesystem("jesper", config=str(pool.get_config())),
    )
    client.create_namespace("raw")
    path, local_path = "lab-00:raw/index", pool.root / "input"
    local_path.write_bytes(b"new")
    client.put("lab-00:raw/source", b"new")
    writes = {"write_text": lambda: filesystem.write_text(path, "new")}
    if not is_control:
        writes |= {
            "put": lambda: filesystem.put(str(local_path), path),
            "pipe": lambda: filesystem.pipe(path, b"new"),
            "write_bytes": lambda: filesystem.write_bytes(path, b"new"),
        }
    failures = []
    for name, write_file in writes.items():
        client.put(path, b"old")
        try:
            with filesystem.transaction:
                write_file()
                raise ZeroDivisionError
        except (ZeroDivisionError, jesper.JesperError, NotImplementedError):
            pass
        if (value := client.get(path).value) != b"old":
            failures.append(f"{name}: expected b'old' after the failed transaction; got {value!r}")
    return failures


def test_transaction_saves_files_early(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_transactions(pool, is_control)
    assert not violation, violation
