"""A `read` that is repeated after `UnavailableError` must continue at the same offset, or raise again.

The nodes are paused during one `read`. `--control` pauses none.
"""

import os
import signal

import fsspec
import jesper

from regressions.harness.pool import Pool
from regressions.harness.support import MIB


def check_readers(pool, is_control):
    client, address, value = jesper.Client(str(pool.get_config()), timeout=30), "lab-00:raw/scan", os.urandom(80 * MIB)
    client.create_namespace("raw")
    client.put(address, value)
    filesystem, failures = fsspec.filesystem("jesper", config=str(pool.get_config()), timeout=2), []
    for name, open_file in [
        ("open_reader", jesper.Client(str(pool.get_config()), timeout=2).open_reader),
        ("fsspec", filesystem.open),
    ]:
        file, pieces, error_count = open_file(address), [], 0
        while error_count < 10:
            try:
                if not (piece := file.read(700_000)):
                    break
                pieces.append(piece)
                if len(pieces) == 1 and not is_control:
                    pool.signal_nodes(pool.nodes, signal.SIGSTOP)
            except jesper.UnavailableError:
                error_count += 1
                pool.signal_nodes(pool.nodes, signal.SIGCONT)
        pool.signal_nodes(pool.nodes, signal.SIGCONT)
        if error_count < 10 and b"".join(pieces) != value:
            failures.append(
                f"{name}: expected {len(value)} bytes or a lasting error; got {sum(map(len, pieces))} and a normal end"
            )
    return failures


def test_retried_read_skips_bytes(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_readers(pool, is_control)
    assert not violation, violation
