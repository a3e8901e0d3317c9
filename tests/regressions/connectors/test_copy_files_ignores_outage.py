"""`pyarrow.fs.copy_files` must raise if an outage keeps it from saving its destination. `--control` stops no node."""

import fsspec
import jesper
import pyarrow.fs

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, write_files


def test_copy_files_ignores_outage(is_control):
    with Pool(is_json=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        write_files(pool.root, {"source/a": "value"})
        filesystem = fsspec.filesystem("jesper", config=str(pool.get_config()), timeout=30)
        # The client caches the namespace's settings, so opening the destination needs no node.
        filesystem.pipe_file("lab-00:raw/first", b"value")
        stopped = [] if is_control else pool.nodes
        pool.stop_nodes(stopped)
        try:
            pyarrow.fs.copy_files(str(pool.root / "source/a"), "lab-00:raw/a", destination_filesystem=filesystem)
        except (jesper.JesperError, OSError):
            assert not is_control
            return
        pool.start_nodes(stopped)
        result = pool.run_command("get", "lab-00:raw/a", timeout="60s")
        assert result.stdout == "value", (
            f"expected a copy or an error; got a normal return, and for `get` {describe_result(result)}"
        )
