"""An fsspec call must apply `version=` and `mode=`, or refuse them.

`cat` and `open` apply `version=`. `--control` uses those two, and `mode="create"`.
"""

import contextlib

import fsspec
import jesper

from regressions.harness.pool import Pool

ADDRESS = "lab-00:raw/sample"


def check_options(pool, is_control):
    client, failures = jesper.Client(str(pool.get_config())), []
    client.create_namespace("raw")
    client.put_many([(ADDRESS, b"old"), (ADDRESS, b"newer")])
    filesystem, path = fsspec.filesystem("jesper", config=str(pool.get_config())), pool.root / "sample"

    def download_version():
        filesystem.get(ADDRESS, str(path), version=1)
        return path.read_bytes()

    def copy_version():
        filesystem.copy(ADDRESS, "lab-00:raw/copy", version=1)
        return client.get("lab-00:raw/copy").value

    readers = {"get": download_version, "copy": copy_version}
    if is_control:
        readers = {
            "cat": lambda: filesystem.cat(ADDRESS, version=1),
            "open": lambda: filesystem.open(ADDRESS, version=1).read(),
        }
    for name, read_version in readers.items():
        with contextlib.suppress(TypeError, ValueError):
            if (value := read_version()) != b"old":
                failures.append(f"{name}(version=1): expected b'old' or an error; got {value}")
    with contextlib.suppress(ValueError, FileExistsError):
        filesystem.pipe_file(ADDRESS, b"+line", mode="create" if is_control else "append")
    if not (value := client.get(ADDRESS).value).startswith(b"newer"):
        failures.append(f"pipe_file(mode='append'): expected an error or the appended value; got {value}")
    return failures


def test_fsspec_ignores_options(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_options(pool, is_control)
    assert not violation, violation
