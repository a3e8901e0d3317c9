"""Tasks must get the files that `tar -x` gives for an environment archive, or the job must be refused."""

import hashlib
import os
import subprocess

from regressions.harness.pool import Pool


def check_system(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--allow-native", is_json=False, is_text=False) as pool:
        pool.start_all()
        create_archive = lambda *arguments: subprocess.run(["tar", *arguments, "."], cwd=pool.root, check=True)
        random_data, sparse_data = os.urandom(200_000), bytes(5 << 20) + b"tail"
        pool.write_file("random/weights.bin", random_data)
        create_archive("-czf", "damaged.tar.gz", "-C", "random")
        if not is_control:
            damaged = bytearray((pool.root / "damaged.tar.gz").read_bytes())
            damaged[100_000] ^= 1
            pool.write_file("damaged.tar.gz", bytes(damaged))
        with open(pool.write_file("sparse/weights.bin", b""), "wb") as file:
            file.seek(5 << 20)
            file.write(b"tail")
        create_archive("--sparse", f"--format={'gnu' if is_control else 'posix'}", "-cf", "sparse.tar", "-C", "sparse")
        failures = []
        for archive, contents in [("damaged.tar.gz", random_data), ("sparse.tar", sparse_data)]:
            submission = pool.run_command(
                "job",
                "submit",
                "--name",
                archive,
                "--environment",
                archive,
                "--verify",
                "all",
                "--wait",
                "--wrap",
                "find /env -name weights.bin -exec cat {} +",
            )
            if submission.returncode == 0:
                output = pool.run_checked("job", "results", archive).stdout
                if output != contents:
                    failures.append(
                        f"{archive} gives {len(output)} of {len(contents)} bytes with MD5 "
                        f"{hashlib.md5(output).hexdigest()[:8]} for {hashlib.md5(contents).hexdigest()[:8]}"
                    )
        return (
            failures and f"expected the original file or a refusal, got completed jobs in which {'; '.join(failures)}"
        )


def test_environment_archive_unpacked_wrongly(is_control):
    violation = check_system(is_control)
    assert not violation, violation
