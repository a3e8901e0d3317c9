"""A write through fsspec that raises before its end must not replace the saved file with a part of the new one.

`--control` lets each write finish.
"""

import os
import signal
import subprocess

import fsspec
import jesper
import pandas

from regressions.harness.pool import Pool


def check_writes(pool, is_control):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    client, filesystem = (
        jesper.Client(str(pool.get_config())),
        fsspec.filesystem("jesper", config=str(pool.get_config())),
    )
    client.create_namespace("raw")
    path, options, row_count = "lab-00:raw/table.csv", {"config": str(pool.get_config())}, 3_000_000
    frame = pandas.DataFrame({"value": range(row_count)}) / 7

    def write_frame():
        if not is_control:
            subprocess.Popen(["bash", "-c", f"sleep 0.7; kill -INT {os.getpid()}"])
        frame.to_csv(f"jesper://{path}", storage_options=options, header=False, index=False)

    def write_rows(file_context, row):
        with file_context as file:
            file.write(row * 1000)
            if not is_control:
                raise KeyboardInterrupt
            file.write(row * (row_count - 1000))

    writes = {
        "fs.open(path, 'wb')": lambda: write_rows(filesystem.open(path, "wb"), b"1\n"),
        "fs.open(path, 'w')": lambda: write_rows(filesystem.open(path, "w"), "1\n"),
        "fsspec.open(url, 'wb')": lambda: write_rows(fsspec.open(f"jesper://{path}", "wb", **options), b"1\n"),
        "DataFrame.to_csv and Ctrl-C": write_frame,
    }
    failures = []
    for name, write_file in writes.items():
        client.put(path, b"0\n" * row_count)
        try:
            write_file()
        except KeyboardInterrupt:
            pass
        actual_count = client.get(path).value.count(b"\n")
        if actual_count != row_count:
            failures.append(
                f"{name}: expected the old or the whole new file ({row_count} rows); got {actual_count} rows"
            )
    return failures


def test_failed_write_replaces_file(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_writes(pool, is_control)
    assert not violation, violation
