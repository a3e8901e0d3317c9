"""A repeated `rm` of `run[1]` must not delete `run1`. `--control` names the file `run(1)`."""

import contextlib

import fsspec

from regressions.harness.pool import Pool
from regressions.harness.support import require


def test_missing_bracket_path_deletes_other_file(is_control):
    with Pool() as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        filesystem = fsspec.filesystem("jesper", config=str(pool.get_config()))
        path, other_path = "lab-00:raw/run(1)" if is_control else "lab-00:raw/run[1]", "lab-00:raw/run1"
        filesystem.pipe_file(path, b"value")
        filesystem.pipe_file(other_path, b"other value")
        filesystem.rm(path)
        require(filesystem.exists(other_path), f"the first rm of {path} deleted {other_path}")
        with contextlib.suppress(FileNotFoundError):
            filesystem.rm(path)
        assert filesystem.exists(other_path), f"expected {other_path} to stay; the second rm of {path} deleted it"
