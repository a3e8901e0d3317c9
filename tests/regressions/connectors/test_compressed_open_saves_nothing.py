"""`with filesystem.open(path, "wb", compression=...)` must save the file or raise.

`--control` opens the same files without compression.
"""

import gc

import fsspec
import jesper

from regressions.harness.pool import Pool


def check_compressed_files(pool, is_control):
    jesper.Client(str(pool.get_config())).create_namespace("raw")
    filesystems = {
        "memory": fsspec.filesystem("memory"),
        "jesper": fsspec.filesystem("jesper", config=str(pool.get_config())),
    }
    failures = []
    for protocol, filesystem in filesystems.items():
        for extension in ["gz", "bz2", "xz"]:
            for mode, old_value, new_value in [("b", b"old", b"new"), ("t", "old", "new")]:
                path, compression = f"lab-00:raw/results-{mode}.{extension}", None if is_control else "infer"
                with fsspec.core.OpenFile(filesystem, path, "w" + mode, compression=compression) as file:
                    file.write(old_value)
                try:
                    with filesystem.open(path, "w" + mode, compression=compression) as file:
                        file.write(new_value)
                except (jesper.JesperError, NotImplementedError):
                    continue
                del file
                gc.collect()
                with filesystem.open(path, "r" + mode, compression=compression) as file:
                    actual_value = file.read()
                if actual_value != new_value:
                    assert protocol == "jesper", f"the reference file system returned {actual_value!r}"
                    failures.append(
                        f"{path}: expected {new_value!r} after a with block that did not raise; got {actual_value!r}"
                    )
    return failures


def test_compressed_open_saves_nothing(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_compressed_files(pool, is_control)
    assert not violation, violation
