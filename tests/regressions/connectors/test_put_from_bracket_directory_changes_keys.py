"""The working directory's name must not change the keys of `put`. With `--control`, it has no brackets."""

import os

import fsspec

from regressions.harness.pool import Pool
from regressions.harness.support import write_files


def test_put_from_bracket_directory_changes_keys(is_control):
    with Pool() as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        directory = pool.root / ("run1" if is_control else "run[1]") / "work"
        write_files(directory, {"a": "1", "b": "2"})
        os.chdir(directory)
        file_system = fsspec.filesystem("jesper", config=str(pool.get_config()))
        file_system.put(".", "lab-00:raw/x/", recursive=True)
        keys = file_system.find("lab-00:raw")
        assert keys == ["lab-00:raw/x/a", "lab-00:raw/x/b"], keys
