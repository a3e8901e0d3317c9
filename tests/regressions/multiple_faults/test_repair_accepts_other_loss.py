"""Every client must refuse a range with a possible loss until `jesper accept-loss`.

Three replicas are destroyed while the other two lag. One of those two is still down when the operator runs
`jesper repair --force`, which is documented for ranges without any copy, and starts while that command runs.
In the control it starts without that command.
"""

import subprocess
import time

from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

ADDRESS = "lab-00:data/key"


def check_refusal(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.run_checked("put", "-", ADDRESS, input_text="old value")
        pool.wait_until_replicated(ADDRESS)
        destroyed_nodes, lagging_nodes = pool.nodes[1:4], pool.nodes[4:]
        for node in lagging_nodes:
            pool.stop_node(node)
        pool.run_checked("put", "-", ADDRESS, input_text="saved value")
        for node in destroyed_nodes:
            pool.stop_node(node)
        for node in destroyed_nodes:
            pool.erase_disk(node)
        for node in [*destroyed_nodes, lagging_nodes[0]]:
            pool.start_node(node)
        time.sleep(3)
        # An admin's client that has read nothing of this range.
        config = pool.directory / "lab-00" / "stateless.toml"
        lines = pool.get_config().read_text().splitlines()
        config.write_text("\n".join(line for line in lines if not line.startswith("state_directory")))
        if not is_control:
            command = subprocess.Popen(
                [pool.binary, "--config", config, "repair", "--force"],
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
            pool.clients.append(command)
        # The command's first read times out after 10 s.
        time.sleep(12)
        pool.start_node(lagging_nodes[1])
        if not is_control:
            print(f"repair --force: {command.communicate(timeout=120)[0].strip()} (exit code {command.returncode})")
        results = []

        def has_final_answer():
            results.append(pool.run_command("get", ADDRESS, lab="lab-02", timeout="2s"))
            return results[-1].returncode == 0 or "accept-loss" in results[-1].stderr

        if measure_wait(has_final_answer, 90) is None:
            raise RuntimeError(f"no forced seal within 90 s: {results[-1].stderr}")
        if results[-1].returncode != 0 or results[-1].stdout == "saved value":
            return None
        print(
            f"status: {pool.get_status()['health']}: {[problem for problem in pool.describe_problems() if 'of lab-00' in problem]}"
        )
        return f"expected a refusal that names `jesper accept-loss`; got {results[-1].stdout!r} with exit code 0, although 'saved value' was saved later"


def test_repair_accepts_other_loss(is_control):
    violation = check_refusal(is_control)
    assert not violation, violation
