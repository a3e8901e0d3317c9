"""Reads a saved key with `--allow-stale` in a lab that was cut off before the write."""

import os
import re
import subprocess
import time

from regressions.harness.pool import Pool
from regressions.harness.support import HarnessError, describe_result

ISOLATED_NODE, ISOLATED_GROUP_ID = "lab-05.n00", 54321


def check_absence(is_control):
    with Pool(is_json=False) as pool:

        def get_port(node):
            return re.search(r'listen\w* = "[^"]*:(\d+)"', (pool.node_directories[node] / "node.toml").read_text())[1]

        def call_in_isolated_lab(function, *arguments, **options):
            """The group id marks the sockets of lab-05's node and client."""
            os.setegid(ISOLATED_GROUP_ID)
            try:
                return function(*arguments, **options)
            finally:
                os.setegid(0)

        def read_key(name):
            return call_in_isolated_lab(
                pool.run_command, "--json", "get", "--allow-stale", f"lab-00:raw/{name}", lab="lab-05"
            )

        pool.start_all()
        pool.stop_node(ISOLATED_NODE)
        call_in_isolated_lab(pool.start_node, ISOLATED_NODE)
        pool.run_checked("namespace", "create", "raw", "--shared")
        pool.run_checked("put", "-", "lab-00:raw/early", input_text="early value")
        time.sleep(5)
        if read_key("early").stdout != "early value":
            raise HarnessError("lab-05 cannot read before the partition")
        if not is_control:
            sockets = subprocess.run(["ss", "-Hatunp"], check=True, capture_output=True, text=True).stdout.splitlines()
            own_ports = {
                line.split()[4].rsplit(":")[-1]
                for line in sockets
                if f"pid={pool.processes[ISOLATED_NODE].pid}," in line
            }
            other_ports = [get_port(node) for node in pool.node_directories if node != ISOLATED_NODE]
            rules = f"""table inet partition {{ chain output {{ type filter hook output priority 0;
                meta skgid {ISOLATED_GROUP_ID} th dport {{ {", ".join(other_ports)} }} drop;
                meta skgid != {ISOLATED_GROUP_ID} th dport {{ {", ".join(own_ports | {get_port(ISOLATED_NODE)})} }} drop; }}; }}"""
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        pool.run_checked("put", "-", "lab-00:raw/late", input_text="late value")
        time.sleep(2)
        print(f"a key that the replica has: {describe_result(read_key('early'))}")
        result = read_key("late")
        if result.returncode == 3 and "stale" not in result.stdout + result.stderr:
            return f"expected the saved value, a refusal or a stale label; got {describe_result(result)}"
    return None


def test_stale_absence_has_no_label(is_control):
    violation = check_absence(is_control)
    assert not violation, violation
