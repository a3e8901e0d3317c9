"""A lab's only node loses its route to the other labs, while its operator's workstation still reaches it and them.

Nodes run under separate user ids, so that nft can tell their packets apart. The control installs no rule.
"""

import functools
import os
import subprocess
import time

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import HarnessError, describe_status

ISOLATED_NODE, ISOLATED_USER_ID, PEER_USER_ID = "lab1.n0", 61001, 61002


def start_node_as_user(pool, node):
    user_id = ISOLATED_USER_ID if node == ISOLATED_NODE else PEER_USER_ID
    directory = pool.get_node_directory(node)
    os.chmod(pool.directory, 0o755)
    subprocess.run(["chown", "-R", str(user_id), directory], check=True)
    pool.processes[node] = subprocess.Popen(
        [pool.binary, "node", "run", "--dir", directory],
        user=user_id,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )


def run_nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def check_pool(pool, is_control):
    # Each connection is marked with the kinds of its two ends: 1 for the isolated node, 2 for any other node.
    run_nft(f"""add table ip pool
        add chain ip pool output {{ type filter hook output priority 0; }}
        add rule ip pool output meta skuid {ISOLATED_USER_ID} ct mark set ct mark or 1
        add rule ip pool output meta skuid {PEER_USER_ID} ct mark set ct mark or 2
        """)
    pool.found_pool(6, 1)
    for lab in ("lab0", "lab1"):
        pool.run_client(lab, "namespace", "create", "raw", should_check=True)
    if not is_control:
        run_nft("add rule ip pool output ct mark 3 drop\n")
    for index in range(30):
        pool.put_value("lab0", f"raw/{index}", "value", should_check=True)
        time.sleep(1)
    write = pool.put_value("lab1", "raw/sample", "value")
    status = pool.get_status(lab="lab1")
    print(f"put of lab1: exit code {write.returncode} {write.stderr.strip()}\nstatus: {describe_status(status)}")
    if (write.returncode == 0) != is_control:
        raise HarnessError("the firewall rule did not have the intended effect")
    if not is_control and status["health"] == "healthy":
        return (
            f"expected degraded for a node that no peer has reached for 40 s, that lacks 30 saved writes and whose lab cannot write; "
            f"got healthy, with shards by copy count {status['copy_counts']}"
        )
    return None


def test_status_healthy_with_isolated_node(is_control):
    with FoundedPool() as pool:
        pool.start_node = functools.partial(start_node_as_user, pool)
        violation = check_pool(pool, is_control)
    assert not violation, violation
