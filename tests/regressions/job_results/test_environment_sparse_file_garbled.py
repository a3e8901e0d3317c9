"""A sparse file in a pax --environment archive must reach the task intact, or the job must be refused.

Version 1.0 is the default of bsdtar and of `tar --sparse --format=posix`. With --control the archive is not sparse.
"""

import hashlib
import subprocess
import tempfile
from pathlib import Path

from regressions.harness.pool import Pool


def check_archives(directory, is_control):
    (directory / "source").mkdir()
    with open(directory / "source/table.dat", "wb") as file:
        file.write(b"head")
        file.seek(1 << 20)
        file.write(b"tail")
    expected = f"{hashlib.md5((directory / 'source/table.dat').read_bytes()).hexdigest()}  ./table.dat"
    failures = []
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--allow-native", timeout="3s") as pool:
        pool.start_all()
        for version in ["1.0", "0.0"]:
            archive, options = directory / f"{version}.tar", [] if is_control else [f"--sparse-version={version}"]
            subprocess.run(
                ["tar", "--format=posix", *options, "-C", directory / "source", "-cf", archive, "."], check=True
            )
            if (b"GNU.sparse" in archive.read_bytes()) == is_control:
                raise RuntimeError("the temporary directory does not support sparse files")
            result = pool.run_command(
                "job",
                "submit",
                "--wrap",
                "cd /env; find . -type f | xargs md5sum",
                "--name",
                archive.name,
                "--environment",
                archive,
                "--verify",
                "all",
                "--wait",
                timeout="20s",
            )
            if result.returncode in (1, 2) and not is_control:
                print("refused:", result.stderr.strip())
                continue
            if result.returncode != 0:
                raise RuntimeError(result.stderr)
            pool.run_checked("job", "results", archive.name, "-o", directory / version, timeout="20s")
            actual = (directory / version / "0.out").read_text().strip()
            if actual != expected:
                failures.append(f"{actual!r} with version {version}")
    if failures:
        return f"expected {expected!r} or a refusal; got completed, verified jobs with {' and '.join(failures)}"


def test_environment_sparse_file_garbled(is_control):
    violation = check_archives(Path(tempfile.mkdtemp()), is_control)
    assert not violation, violation
