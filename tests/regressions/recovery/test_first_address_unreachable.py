"""Each host name has an IPv6 and an IPv4 address, and a firewall drops the connections to the IPv6 one."""

import socket
import subprocess
import tempfile
import time
from pathlib import Path

from regressions.harness.name_resolution import replace_system_file, set_listen_address
from regressions.harness.pool import Pool


def check_operations(directory, is_control):
    hosts = [f"n{index}.pool.test" for index in range(6)]
    layout = ["--labs", "6", "--nodes-per-lab", "1", "--hosts", ",".join(hosts)]
    with Pool(*layout, timeout="3s") as pool:
        lines = [
            f"{address} {host}\n" for index, host in enumerate(hosts) for address in ["::1", f"127.0.1.{index + 1}"]
        ]
        replace_system_file(pool, "/etc/hosts", "".join(lines))
        replace_system_file(pool, "/etc/resolv.conf", "nameserver 127.0.2.1\n")
        if subprocess.run(["test", "-e", "/etc/host.conf"]).returncode == 0:
            replace_system_file(pool, "/etc/host.conf", "multi on\n")
        for index, node in enumerate(pool.nodes):
            set_listen_address(pool, node, f"127.0.1.{index + 1}", 7400)
        addresses = [entry[4][0] for entry in socket.getaddrinfo(hosts[0], 7400, type=socket.SOCK_STREAM)]
        if addresses != ["::1", "127.0.1.1"]:
            raise RuntimeError(f"{hosts[0]} resolves to {addresses}")
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", timeout="20s")
        pool.run_checked("put", "-", "lab-00:raw/a", input_text="saved", timeout="20s")

        if not is_control:
            rules = "table ip6 filter { chain input { type filter hook input priority 0; tcp dport 7400 drop; }; }"
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        print("another program connects to", socket.create_connection((hosts[0], 7400), timeout=1).getpeername())
        start = time.monotonic()
        result = pool.run_command("get", "lab-00:raw/a", timeout="60s")
        print(
            f"get exits with {result.returncode} after {time.monotonic() - start:.1f} s: {result.stderr.strip()[:500]}"
        )
        if result.stdout != "saved":
            return (
                f"expected the value within --timeout 60s, with all nodes up on IPv4; got exit code {result.returncode}"
            )


def test_first_address_unreachable(is_control):
    violation = check_operations(Path(tempfile.mkdtemp()), is_control)
    assert not violation, violation
