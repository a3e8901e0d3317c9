"""The proxy URL in client.toml has a password with an unencoded `@`. The client must use it, or refuse the config.
No message may contain a part of the password.

With `--control` the `@` is percent-encoded.
"""

import pytest

from regressions.harness.connect_proxy import ConnectProxy
from regressions.harness.pool import Pool

PASSWORD_SUFFIX = "harbor42"
PASSWORD = f"north@{PASSWORD_SUFFIX}"


@pytest.mark.xfail(reason="the password's end is read as the host")
def test_proxy_password_with_at_sign(is_control):
    proxy = ConnectProxy(f"user:{PASSWORD}")
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared")
        pool.run_checked("put", "-", "lab-00:raw/key", input_text="value")
        password = PASSWORD.replace("@", "%40") if is_control else PASSWORD
        config = pool.directory / "lab-01" / "client.toml"
        config.write_text(f'proxy = "http://user:{password}@{proxy.address}"\n' + config.read_text())
        result = pool.run_command("get", "lab-00:raw/key", lab="lab-01", timeout="5s")
        is_refused = result.returncode in (1, 2) and "proxy" in result.stderr
        if (result.stdout == "value" or is_refused) and PASSWORD_SUFFIX not in result.stderr:
            return
        raise AssertionError(
            f"expected the value, or a refusal of the config; got exit code {result.returncode} and {result.stderr.strip()[:220]!r}"
        )
