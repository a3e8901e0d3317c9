"""The first of two name servers drops queries. Every lookup still succeeds, after the resolver's default 5 s."""

import socket
import tempfile
import time
from pathlib import Path

from regressions.harness.name_resolution import NameServer, replace_system_file, set_listen_address
from regressions.harness.pool import Pool


def check_operations(directory, is_control):
    records = {f"n{index}.pool.test": [f"127.0.1.{index + 1}"] for index in range(6)}
    layout = ["--labs", "6", "--nodes-per-lab", "1", "--hosts", ",".join(records)]
    with Pool(*layout, timeout="3s") as pool:
        first_server, _second_server = NameServer("127.0.2.1", records), NameServer("127.0.2.2", records)
        replace_system_file(pool, "/etc/resolv.conf", "nameserver 127.0.2.1\nnameserver 127.0.2.2\n")
        for node, (address,) in zip(pool.nodes, records.values()):
            set_listen_address(pool, node, address, 7400)
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", timeout="20s")
        pool.run_checked("put", "-", "lab-00:raw/a", input_text="saved", timeout="20s")

        first_server.should_drop = lambda name: not is_control
        start = time.monotonic()
        address = socket.getaddrinfo("n0.pool.test", 7400, type=socket.SOCK_STREAM)[0][4]
        print(f"getaddrinfo returns {address} after {time.monotonic() - start:.2f} s")
        start = time.monotonic()
        result = pool.run_command("get", "lab-00:raw/a", timeout="60s")
        print(
            f"get exits with {result.returncode} after {time.monotonic() - start:.1f} s: {result.stderr.strip()[:500]}"
        )
        if result.stdout != "saved":
            return f"expected the value within --timeout 60s, with all nodes up; got exit code {result.returncode}"


def test_first_name_server_down(is_control):
    violation = check_operations(Path(tempfile.mkdtemp()), is_control)
    assert not violation, violation
