"""Two copies of a lab directory revoke different users at the same time. Private writes must still work."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from regressions.harness.pool import Pool


def check_key_rings(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1) as pool:
        pool.start_all()
        first, second = pool.directory / "lab-00", pool.root / "copy"
        pool.run_checked("namespace", "create", "data")
        for round_index in range(6):
            users = [f"a{round_index}", f"b{round_index}"]
            for user in users:
                pool.run_checked("user", "add", user, "--lab-dir", first)
            shutil.rmtree(second, ignore_errors=True)
            shutil.copytree(first, second, ignore=shutil.ignore_patterns("nodes"))
            with ThreadPoolExecutor(1 if is_control else 2) as executor:
                results = list(
                    executor.map(
                        lambda user, directory: pool.run_command(
                            "user", "revoke", user, "--lab-dir", directory, config=directory / "client.toml"
                        ),
                        users,
                        [first, second],
                    )
                )
            time.sleep(3)
            put = pool.put_value("lab-00:data/key", "value", config=pool.create_client("lab-00"))
            if put.returncode:
                print(
                    [(result.returncode, result.stderr) for result in results],
                    pool.get_status()["health"],
                    pool.list_problems(),
                )
                pool.run_checked("lab", "publish", "--lab-dir", first)
                time.sleep(2)
                print(
                    "put after `lab publish`:",
                    pool.put_value("lab-00:data/key", "value", config=pool.create_client("lab-00")).returncode,
                )
                return (
                    f"expected a saved put in round {round_index}, got exit code {put.returncode}: {put.stderr.strip()}"
                )


def test_diverging_key_rings_refuse_writes(is_control):
    violation = check_key_rings(is_control)
    assert not violation, violation
