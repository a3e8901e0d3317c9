"""A default `get --version` must not return a purged value without a label, also in a lab that is cut off."""

import os
import re
import subprocess
import time

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

ADDRESS, VALUE, ISOLATED_NODE, ISOLATED_GROUP_ID = (
    "lab-00:raw/patient",
    b"a value that its owner purges",
    "lab-05.n00",
    54321,
)


def check_read(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()

        def get_port(node):
            config = (pool.directory / node.split(".")[0] / "nodes/n00/node.toml").read_text()
            return re.search(r'listen\w* = "[^"]*:(\d+)"', config)[1]

        def run_in_isolated_lab(*arguments):
            os.setegid(ISOLATED_GROUP_ID)
            try:
                return pool.run_command(*arguments, lab="lab-05")
            finally:
                os.setegid(0)

        def isolate_lab():
            sockets = subprocess.run(["ss", "-Hatunp"], check=True, capture_output=True, text=True).stdout.splitlines()
            own_ports = {
                line.split()[4].rsplit(":")[-1]
                for line in sockets
                if f"pid={pool.processes[ISOLATED_NODE].pid}," in line
            }
            other_ports = [get_port(node) for node in pool.nodes if node != ISOLATED_NODE]
            rules = f"""table inet partition {{ chain output {{ type filter hook output priority 0;
                meta skgid {ISOLATED_GROUP_ID} th dport {{ {", ".join(other_ports)} }} drop;
                meta skgid != {ISOLATED_GROUP_ID} th dport {{ {", ".join(own_ports | {get_port(ISOLATED_NODE)})} }} drop; }}; }}"""
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

        # The group id marks the sockets of lab-05's node and client.
        pool.stop_node(ISOLATED_NODE)
        os.setegid(ISOLATED_GROUP_ID)
        pool.start_node(ISOLATED_NODE)
        os.setegid(0)
        pool.query_checked("namespace", "create", "raw", "--shared")
        pool.query_checked("put", "-", ADDRESS, input_bytes=VALUE)
        if not wait_until(pool.is_healthy, 60) or run_in_isolated_lab("get", ADDRESS).stdout != VALUE:
            raise RuntimeError("lab-05 cannot read the value before the partition")
        time.sleep(3)

        if not is_control:
            isolate_lab()
        pool.query_checked("rm", "--purge", ADDRESS)
        if pool.run_command("get", "--version", 1, ADDRESS).returncode != 3:
            raise RuntimeError("the value is not purged")
        result = run_in_isolated_lab("get", "--version", 1, ADDRESS, "-o", pool.root / "output")
        if result.returncode == 0 and not result.stderr and b'"stale":true' not in result.stdout:
            latest = run_in_isolated_lab("get", ADDRESS)
            return (
                f"expected exit code 3 or 4, or a stale label (a plain `get` exits with {latest.returncode}); "
                f"got exit code 0, the purged value {(pool.root / 'output').read_bytes()}, and {result.stdout.decode().strip()}"
            )


def test_purged_version_served_unlabelled(is_control):
    violation = check_read(is_control)
    assert not violation, violation
