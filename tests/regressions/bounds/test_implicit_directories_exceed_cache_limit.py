"""An environment must not take more than `max_cache_bytes` through parent directories that its archive does not list.

`--control` gives each file one parent.
"""

import tarfile

from regressions.harness.jobs import set_job_setting
from regressions.harness.pool import Pool
from regressions.harness.support import MIB

CACHE_LIMIT_BYTES, BLOCK_BYTES, FILE_COUNT = 4 * MIB, 4096, 40


def test_implicit_directories_exceed_cache_limit(is_control):
    with Pool("--labs", 6, "--allow-native", is_json=False) as pool:
        for node in pool.nodes:
            set_job_setting(pool, node, "max_cache_bytes", CACHE_LIMIT_BYTES)
        pool.start_all()
        with tarfile.open(pool.root / "deep.tar", "w", format=tarfile.GNU_FORMAT) as archive:
            for index in range(FILE_COUNT):
                archive.addfile(tarfile.TarInfo(f"{index}/{'d/' * (0 if is_control else 100)}file"))
        arguments = ["--name=deep", "--environment=deep.tar", "--wrap", "find /env -type d | wc -l", "--wait"]
        if pool.run_command("job", "submit", *arguments).returncode != 0 and not is_control:
            return
        directory_count = int(pool.run_checked("job", "results", "deep").stdout)
        assert directory_count * BLOCK_BYTES <= CACHE_LIMIT_BYTES, (
            f"expected a refusal above {CACHE_LIMIT_BYTES} bytes; got {directory_count} directories of {BLOCK_BYTES} bytes"
        )
