"""`pool publish` of an offline revocation gets its client config from a pipe, as other commands can. `--control` uses a file."""

import re

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import describe_result


def check_scenario(is_control):
    with FoundedPool() as pool:
        pool.found_pool(6, 1)
        pool.run_admin("lab0", "user", "add", "eve")
        pool.run_admin("lab0", "user", "revoke", "eve", "--offline")
        config = re.sub(
            r'(?m)^(pool|state_directory) = "', rf'\1 = "{pool.root}/lab0/', pool.get_config("lab0").read_text()
        )
        (pool.root / "client.toml").write_text(config)
        (pool.root / "client.toml").chmod(0o600)
        path = "client.toml" if is_control else "/dev/stdin"
        pool.run_command("--config", path, "namespace", "create", "raw", input_text=config, should_check=True)
        result = pool.run_command("--config", path, "pool", "publish", "lab0/lab.toml", input_text=config)
        return describe_result(result) if result.returncode else None


def test_publish_reads_config_twice(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
