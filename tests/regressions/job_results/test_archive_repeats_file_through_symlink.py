"""An accepted archive that repeats a file through a symbolic link must unpack. --control omits the repetition."""

import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def check_scenario(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", is_json=False) as pool:
        pool.start_all()
        pool.write_file("lib/x", "value")
        (pool.root / "lib64").symlink_to("lib")
        names = ["lib", "lib64"] + ([] if is_control else ["lib64/x"])
        subprocess.run(["tar", "cf", "environment.tar", *names], cwd=pool.root, check=True)
        subprocess.run(
            "mkdir out && tar xf environment.tar -C out && test -s out/lib/x", shell=True, cwd=pool.root, check=True
        )
        result = pool.run_command("job", "submit", "--wrap=cat /env/lib/x", "--environment=environment.tar", "--wait")
        if result.returncode != 0:
            return f"expected a completed job; got {describe_result(result)}"


def test_archive_repeats_file_through_symlink(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
