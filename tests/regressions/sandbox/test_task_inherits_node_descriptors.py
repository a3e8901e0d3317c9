"""A start script leaves the node's directory open on two descriptors. Another lab's task must get neither.

With `--control` the script opens none.
"""

from regressions.harness.pool import Pool

WORKER = "lab-01.n00"
PROGRAM = """
import os
descriptors = [descriptor for descriptor in range(3, 256) if os.path.lexists(f"/proc/self/fd/{descriptor}")]
assert not descriptors, descriptors
"""


def test_task_inherits_node_descriptors(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s") as pool:
        pool.start_nodes(node for node in pool.nodes if node != WORKER)
        script = 'exec "$@"' + ("" if is_control else ' 9<"$0" 200<"$0"')
        pool.start_node(WORKER, prefix=["bash", "-c", script, pool.get_node_directory(WORKER)])
        pool.wait_until_healthy()
        pool.write_file("probe.py", PROGRAM)
        result = pool.run_command(
            "job", "submit", "probe.py", "--labs=lab-01", "--verify=none", "--attempts=1", "--wait"
        )
        assert result.returncode == 0, result.stderr
