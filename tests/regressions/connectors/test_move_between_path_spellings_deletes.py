"""`OWNER:NAMESPACE/KEY` and `OWNER/NAMESPACE/KEY` are one path, so `mv` from one to the other must keep the data.

`--control` spells the source and the destination in the same way.
"""

import fsspec
import jesper

from regressions.harness.pool import Pool


def check_moves(pool, is_control):
    client, filesystem = (
        jesper.Client(str(pool.get_config())),
        fsspec.filesystem("jesper", config=str(pool.get_config())),
    )
    client.create_namespace("raw")
    # `ls` of a lab returns the spelling with a slash.
    source_root = "lab-00:raw" if is_control else filesystem.ls("lab-00", detail=False)[0]
    failures = []
    for name, source, destination in [("one", "one/a.csv", "one/a.csv"), ("run", "run", "run/archive")]:
        client.put(f"lab-00:raw/{name}/a.csv", b"12.5")
        try:
            filesystem.mv(f"{source_root}/{source}", f"lab-00:raw/{destination}", recursive=True)
        except (ValueError, OSError):
            pass
        if not list(client.list(f"lab-00:raw/{name}/")):
            failures.append(
                f"mv {source_root}/{source} lab-00:raw/{destination}: expected the file at the source or "
                "the destination; got a normal return and no file"
            )
    return failures


def test_move_between_path_spellings_deletes(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_moves(pool, is_control)
    assert not violation, violation
