"""A lab must learn new tiers when its first directory node can reach only its own lab."""

import re
import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

FIRST_NODE = "lab-00.n00"
TIER_TIMEOUT_SECONDS = 70


def get_port(pool, node):
    return re.search(r'listen_address = "[^"]+:(\d+)"', (pool.get_node_directory(node) / "node.toml").read_text())[1]


def get_group_id(pool, node):
    """Each node runs with its own group id, by which the firewall identifies the connections that it opens."""
    return 20_000 + pool.nodes.index(node)


def disconnect_node(pool, node, peers):
    """Drops all packets from `node` to the ports of `peers`, and from `peers` to the port of `node`."""
    peer_ports = ", ".join(get_port(pool, peer) for peer in peers)
    peer_groups = ", ".join(str(get_group_id(pool, peer)) for peer in peers)
    rules = f"""table inet fault {{
      chain output {{
        type filter hook output priority 0;
        meta skgid {get_group_id(pool, node)} th dport {{ {peer_ports} }} drop
        meta skgid {{ {peer_groups} }} th dport {get_port(pool, node)} drop
      }}
    }}
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def check_system(is_control):
    with Pool(
        "--labs",
        7,
        "--nodes-per-lab",
        1,
        "--first-lab-nodes",
        3,
        "--allow-native",
        "--min-requesters",
        1,
        "--tier",
        "0,1GB,200",
        "--tier",
        "5,2GB,1000",
        is_json=False,
        is_text=False,
    ) as pool:
        for node in pool.nodes:
            pool.start_node(node, ["setpriv", "--regid", str(get_group_id(pool, node)), "--clear-groups"])
        if measure_wait(pool.is_healthy, 60) is None:
            raise RuntimeError("the pool is not healthy 60 s after its start")
        # The control also disconnects the node from its own lab's nodes.
        peers = [node for node in pool.nodes if node != FIRST_NODE and (is_control or not node.startswith("lab-00"))]
        disconnect_node(pool, FIRST_NODE, peers)
        pool.run_checked("job", "submit", "--wrap", "echo 1", "--array", "0-199", "--wait", lab="lab-01")
        if pool.query_json("tier", "lab-02", lab="lab-02")[0]["tier"] != 1:
            raise RuntimeError("lab-02 did not earn tier 1")
        # A worker accepts this job only if it knows that lab-02 is in tier 1.
        pool.run_checked(
            "job",
            "submit",
            "--name",
            "large",
            "--wrap",
            "sleep 1",
            "--array",
            "0-999",
            "--verify",
            "none",
            lab="lab-02",
        )
        list_workers = lambda: {
            row["worker"] for row in pool.query_json("job", "results", "large", "--partial", lab="lab-02")
        }
        if (
            measure_wait(lambda: any(worker.startswith("lab-00") for worker in list_workers()), TIER_TIMEOUT_SECONDS, 2)
            is None
        ):
            return (
                f"expected lab-00's two connected nodes to accept a tier 1 job of lab-02, got results only from "
                f"{len(list_workers())} nodes of other labs after {TIER_TIMEOUT_SECONDS} s"
            )


def test_cut_off_directory_node_freezes_tiers(is_control):
    violation = check_system(is_control)
    assert not violation, violation
