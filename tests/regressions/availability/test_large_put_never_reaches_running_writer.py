"""About half of the owner's 16 nodes stop answering, as after a power loss of their rack. All five replicas, the other nodes of
the owner and the shard's new writer are up, so a put of 1,000,000 bytes must succeed.

The silent nodes are the first ones in the shard's failover order. With `--control` the value has 10 bytes.
"""

import re
import signal
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

ADDRESS = "lab-00:raw/key-29"
LARGE_VALUE = "x" * 1_000_000
MAX_SILENT_NODE_COUNT = 9
MAX_ATTEMPT_COUNT = 4


def put_value(pool, value, timeout="10s"):
    return pool.run_command("put", "-", ADDRESS, input_text=value, timeout=timeout)


def list_first_writers(pool, owner_nodes):
    """Pauses `owner_nodes`, and returns those that the error of a put names."""
    for node in owner_nodes:
        pool.processes[node].send_signal(signal.SIGSTOP)
    names = re.findall(r"lab-00\.n\d+", put_value(pool, LARGE_VALUE, "15s").stderr)
    return list(dict.fromkeys(names))[:MAX_SILENT_NODE_COUNT]


def repeat_put(pool, value):
    """Returns None after the first of three puts that succeeds, or else a description of the failure."""
    for _ in range(3):
        result = put_value(pool, value)
        if result.returncode == 0:
            return None
        print("a small put after the failed large one exits with", put_value(pool, "small").returncode)
    return f"expected exit code 0; three puts of {len(value)} bytes failed, the last with {result.returncode}: {result.stderr.strip()[:700]}"


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a large put tries only the owner's first nodes", strict=False)
def test_large_put_never_reaches_running_writer(is_control):
    layout = ["--labs", "6", "--nodes-per-lab", "3", "--first-lab-nodes", "16", "--limit", "split_record_count=10"]
    with Pool(*layout, timeout="3s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared", timeout="20s")
        for index in range(30):
            pool.run_checked("put", "-", f"lab-00:raw/key-{index:02}", input_text="v1", timeout="20s")
        # A client learns the writer of the shard that holds the namespace's settings, so the key must be in another.
        get_shard = lambda address: pool.query_json("locate", address, timeout="20s")[0]["shard"]
        require(wait_until(lambda: get_shard(ADDRESS) != get_shard("lab-00:raw/key-00"), 30), "the shard has not split")

        owner_nodes = [node for node in pool.nodes if node.startswith("lab-00.")]
        # The signer of a seal is the first node that a client tries, so a seal after the failover hides the bug.
        for _ in range(MAX_ATTEMPT_COUNT):
            time.sleep(5)
            shard, silent_nodes = get_shard(ADDRESS), list_first_writers(pool, owner_nodes)
            for node in set(owner_nodes) - set(silent_nodes):
                pool.processes[node].send_signal(signal.SIGCONT)
            require(
                wait_until(lambda: put_value(pool, "small").returncode == 0, 60),
                "no small put has succeeded within 60 s",
            )
            print(
                f"{len(silent_nodes)} of 16 nodes are silent; the writer is",
                pool.query_json("locate", ADDRESS, timeout="20s")[0]["writer"],
            )
            failure = repeat_put(pool, "x" * 10 if is_control else LARGE_VALUE)
            if failure or get_shard(ADDRESS) == shard:
                assert not failure, failure
                return
            print("the shard was sealed after the failover")
            for node in silent_nodes:
                pool.processes[node].send_signal(signal.SIGCONT)
