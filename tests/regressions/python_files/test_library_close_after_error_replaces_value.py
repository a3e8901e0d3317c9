import contextlib
import importlib.util

import fsspec

from regressions.harness.pool import Pool


class Recorder(contextlib.AbstractContextManager):
    """It closes its file as `scipy.io.netcdf_file` does."""

    def __init__(self, file):
        self.file = file

    def __exit__(self, *details):
        self.close()

    def close(self):
        self.file.close()


def open_aifc(file):
    writer = importlib.import_module("aifc").open(file, "wb")
    writer.setparams((1, 2, 8000, 2, b"NONE", b"none"))
    writer.writeframes(b"abcd")
    return writer


def test_library_close_after_error_replaces_value(is_control):
    """A library's `with` block raises, and its `__exit__` closes the file. `--control` uses no library."""
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        filesystem = fsspec.filesystem("jesper", config=str(pool.get_config()), timeout=60)
        libraries = [Recorder, *([open_aifc] if importlib.util.find_spec("aifc") else [])]
        for open_library in [contextlib.nullcontext] if is_control else libraries:
            filesystem.pipe("lab-00:raw/a", b"complete")
            with contextlib.suppress(KeyError), filesystem.open("lab-00:raw/a", "wb") as file, open_library(file):
                file.write(b"incomplete")
                raise KeyError
            assert filesystem.cat("lab-00:raw/a") == b"complete", open_library
