"""An accepted archive that lists a file twice must unpack on workers. `--control` lists it once."""

import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def check_scenario(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", is_json=False) as pool:
        pool.start_all()
        pool.write_file("packages/a", "value")
        (pool.root / "packages/b").hardlink_to(pool.root / "packages/a")
        names = ["packages"] if is_control else ["packages", "packages/a", "packages/b"]
        subprocess.run(["tar", "cf", "environment.tar", *names], cwd=pool.root, check=True)
        result = pool.run_command(
            "job", "submit", "--wrap=cat /env/packages/a /env/packages/b", "--environment=environment.tar", "--wait"
        )
        return f"expected a completed job; got {describe_result(result)}" if result.returncode != 0 else None


def test_environment_repeated_entry_fails(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
