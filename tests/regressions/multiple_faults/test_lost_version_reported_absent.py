"""Until a possible loss is accepted, no client may silently miss a lost write.

Versions 2 to 5 of a key are saved on three replicas, whose disks are then replaced. After the forced seal the key gets
one unconditional put, and another lab reads version 4. The control leaves out that put.
"""

import shutil

from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

ADDRESS = "lab-00:data/key"


def check_lost_version(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.run_checked("put", "-", ADDRESS, input_text="value 1")
        pool.wait_until_replicated(ADDRESS)
        destroyed_nodes, lagging_nodes = pool.nodes[1:4], pool.nodes[4:]
        for node in lagging_nodes:
            pool.stop_node(node)
        for version in range(2, 6):
            pool.run_checked("put", "-", ADDRESS, input_text=f"value {version}")
        for node in destroyed_nodes:
            pool.stop_node(node)
        for node in destroyed_nodes:
            pool.erase_disk(node)
        for node in pool.nodes[1:]:
            pool.start_node(node)
        if (
            measure_wait(
                lambda: "accept-loss" in pool.run_command("get", ADDRESS, lab="lab-02", timeout="2s").stderr, 90
            )
            is None
        ):
            raise RuntimeError("no possible loss is reported within 90 s")
        if not is_control:
            # The put comes from a client that has not seen the lost versions.
            shutil.rmtree(pool.directory / "lab-00" / "state")
            pool.run_checked("put", "-", ADDRESS, input_text="value after the seal", timeout="30s")
        result = pool.run_command("get", ADDRESS, "--version", 4, lab="lab-02")
        if result.returncode == 4 and "accept-loss" in result.stderr:
            return None
        if result.returncode != 3:
            raise RuntimeError(f"get --version 4 exited with {result.returncode}: {result.stdout}{result.stderr}")
        return f"expected exit code 4 (PossibleLoss) for the saved and lost version 4; got exit code 3: {result.stderr.strip()}"


def test_lost_version_reported_absent(is_control):
    violation = check_lost_version(is_control)
    assert not violation, violation
