import gzip
import os
import signal

import fsspec
import jesper
import pyarrow.fs

from regressions.harness.pool import Pool
from regressions.harness.support import require

ADDRESS, READ_BYTES = "lab-00:raw/table.csv.gz", 700_000


def test_pyarrow_decompressor_skips_data(is_control):
    """Reads that continue after an outage must return all data or keep failing. `--control` pauses no node."""
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        value, config = os.urandom(6 << 20).hex().encode(), str(pool.get_config())
        jesper.Client(config, timeout=60).put(ADDRESS, gzip.compress(value, 1))
        handler = pyarrow.fs.FSSpecHandler(fsspec.filesystem("jesper", config=config, timeout=15))
        stream = pyarrow.fs.PyFileSystem(handler).open_input_stream(ADDRESS)
        contents = stream.read(READ_BYTES)
        pool.signal_nodes([] if is_control else pool.nodes, signal.SIGSTOP)
        while True:
            try:
                if not (piece := stream.read(READ_BYTES)):
                    break
                contents += piece
            except jesper.UnavailableError:
                pool.signal_nodes(pool.nodes, signal.SIGCONT)
                pool.wait_until_healthy()
            except jesper.JesperError as error:
                require("call seek" in str(error) and not is_control, str(error))
                return
        assert contents == value, f"a normal end of file after {len(contents)} of {len(value)} bytes"
