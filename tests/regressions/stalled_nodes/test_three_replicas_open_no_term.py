"""Three replicas and the owner must refuse a lab's first write, and save it once a fourth replica is up.

With --control the fourth replica is up from the start.
"""

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result

ARGUMENTS = ("namespace", "create", "data", "--shared")


def test_three_replicas_open_no_first_term(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--first-lab-nodes", 1) as pool:
        nodes = sorted(pool.nodes)
        pool.start_nodes(nodes[:4])
        pool.wait_until_listening(nodes[:4])
        if not is_control:
            result = pool.run_command(*ARGUMENTS, timeout="5s")
            assert result.returncode == 4, f"expected a refusal, got {describe_result(result)}"
            assert pool.get_metrics(nodes[0])["started_terms_total"] == 0
        pool.start_node(nodes[4])
        result = pool.run_command(*ARGUMENTS, timeout="60s")
        assert result.returncode == 0, describe_result(result)
