"""After fsspec's `mv`, each saved value must be at its source or at its destination.

`--control` moves to a directory outside the source, and saves the concurrent file before the move.
"""

import contextlib
import threading

import fsspec
import jesper

from regressions.harness.pool import Pool


def check_moves(pool, is_control):
    client, failures = jesper.Client(str(pool.get_config())), []
    client.create_namespace("raw")
    filesystem = fsspec.filesystem("jesper", config=str(pool.get_config()))

    def require_values(case, expected):
        addresses = [info.address for info in client.list(f"lab-00:raw/{case}/")]
        if missing := expected - {result.value for result in client.get_many(addresses)}:
            failures.append(
                f"{case}: expected every value at its source or destination; {len(missing)} of {len(expected)} are in neither"
            )

    client.put("lab-00:raw/own-directory/in/a.csv", b"a")
    with contextlib.suppress(ValueError):
        filesystem.mv(
            "lab-00:raw/own-directory/in/a.csv", "lab-00:raw/own-directory/" + ("out/" if is_control else "in/")
        )
    require_values("own-directory", {b"a"})

    client.put_many([("lab-00:raw/glob/in/a.csv", b"a"), ("lab-00:raw/glob/in/archive/b.csv", b"b")])
    with contextlib.suppress(ValueError):
        filesystem.mv(
            "lab-00:raw/glob/in/*", "lab-00:raw/glob/" + ("out/" if is_control else "in/archive/"), recursive=True
        )
    require_values("glob", {b"a", b"b"})

    expected, has_moved = {b"%d" % index for index in range(500)}, threading.Event()
    client.put_many((f"lab-00:raw/concurrent/in/{value.decode()}", value) for value in expected)

    def save_files():
        for index in range(500, 505 if is_control else 100_000):
            if has_moved.is_set():
                return
            client.put(f"lab-00:raw/concurrent/in/{index}", b"%d" % index)
            expected.add(b"%d" % index)

    thread = threading.Thread(target=save_files)
    thread.start()
    if is_control:
        thread.join()
    try:
        filesystem.mv("lab-00:raw/concurrent/in", "lab-00:raw/concurrent/out", recursive=True)
    finally:
        has_moved.set()
        thread.join()
    require_values("concurrent", expected)
    return failures


def test_move_deletes_uncopied_files(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_moves(pool, is_control)
    assert not violation, violation
