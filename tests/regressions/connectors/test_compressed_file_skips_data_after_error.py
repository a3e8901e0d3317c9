import gzip
import io
import os
import signal
import zipfile

import fsspec
import jesper

from regressions.harness.pool import Pool
from regressions.harness.support import require


def test_compressed_file_skips_data_after_error(is_control):
    """Reads that continue after an outage must return all data or keep failing. `--control` pauses no node."""
    with Pool() as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        value, archive = os.urandom(6 << 20).hex().encode(), io.BytesIO()
        with zipfile.ZipFile(archive, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as writer:
            writer.writestr("table.csv", value)
        client = jesper.Client(pool.get_config(), timeout=60)
        client.put("lab-00:raw/a.zip", archive.getvalue())
        client.put("lab-00:raw/a.gz", gzip.compress(value, 1))

        def open_file(name, mode, compression):
            options = {"config": str(pool.get_config()), "timeout": 4}
            return fsspec.open(f"jesper://lab-00:raw/{name}", mode, compression=compression, **options).open()

        openers = {
            "fsspec gzip, text": lambda: open_file("a.gz", "r", "infer"),
            "fsspec zip, text": lambda: open_file("a.zip", "r", "infer"),
            "fsspec zip, binary": lambda: open_file("a.zip", "rb", "infer"),
            "gzip.open, binary": lambda: gzip.open(open_file("a.gz", "rb", None)),  # noqa: SIM115
        }
        missing_counts = {}
        for name, opener in openers.items():
            file, byte_count = opener(), 0
            while True:
                try:
                    if not (piece := file.read(700_000 if "gzip.open" in name else 3000)):
                        missing_counts[name] = len(value) - byte_count
                        break
                    if byte_count == 0 and not is_control:
                        pool.signal_nodes(pool.nodes, signal.SIGSTOP)
                    byte_count += len(piece)
                except jesper.UnavailableError:
                    pool.signal_nodes(pool.nodes, signal.SIGCONT)
                    pool.wait_until_healthy()
                except jesper.JesperError as error:
                    require("call seek" in str(error), str(error))
                    break
        assert not any(missing_counts.values()), f"a normal end of file with missing bytes: {missing_counts}"
