"""Every node's host name has only an IPv6 address. With --control it has only an IPv4 address."""

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.name_resolution import replace_system_file

HOST = "node.pool.test"


class NamedPool(FoundedPool):
    def allocate_address(self):
        return f"{HOST}:{super().allocate_address().rpartition(':')[2]}"


def test_host_name_listens_on_ipv4_only(is_control):
    with NamedPool() as pool:
        replace_system_file(pool, "/etc/hosts", f"{'127.0.0.1' if is_control else '::1'} {HOST}\n")
        replace_system_file(pool, "/etc/resolv.conf", "nameserver 127.0.2.1\n")
        pool.found_pool(6, 1)
        result = pool.run_client("lab0", "--timeout", "30s", "namespace", "create", "data")
        assert result.returncode == 0, result.stderr
