"""Two bits flip in one old record header on each of three replicas, which then restart. No saved write may be lost."""

import signal
import time

from regressions.harness.disk_faults import remove_parity_files
from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

ADDRESS = "lab-00:data/key"


def check_flipped_bits(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1) as pool:
        pool.start_all()
        for lab in ("lab-00", "lab-01"):
            pool.run_checked("namespace", "create", "data", "--shared", lab=lab)
        pool.save_value("lab-01:data/unrelated-key", "value")
        pool.save_value(ADDRESS, "old")
        damaged, lagging = pool.nodes[2:5], [pool.nodes[1], pool.nodes[5]]
        for address in (ADDRESS, "lab-01:data/unrelated-key"):
            pool.wait_until_replicated(address)
        pool.stop_nodes(lagging)
        pool.save_value(ADDRESS, "new")
        time.sleep(2)
        pool.stop_nodes(damaged, signal.SIGTERM)
        for node in damaged:
            path = max((pool.get_node_directory(node) / "data").glob("*.segment"))
            contents = bytearray(path.read_bytes())
            contents[contents.index(b"unrelated-key")] ^= 1 if is_control else 3
            path.write_bytes(contents)
            remove_parity_files(path.parent)
        pool.start_nodes(damaged + lagging)
        wait_until(
            lambda: (
                pool.get_value(ADDRESS, pool.create_client("lab-00")) == (0, "new")
                or pool.list_problems("possible_loss")
            ),
            60,
        )
        time.sleep(3)
        print([(problem["kind"], problem.get("node") or problem.get("owner")) for problem in pool.list_problems()])
        answers = []

        def has_answer_after_acceptance():
            pool.run_command("accept-loss", config=pool.create_client("lab-00"))
            answers.append(pool.get_value(ADDRESS, pool.create_client("lab-00"), "10s"))
            return answers[-1][0] != 4

        # The forced seal of lab-00 can complete after the first `accept-loss`.
        wait_until(has_answer_after_acceptance, 60)
        answer = answers[-1]
        if answer != (0, "new"):
            return f"expected (0, 'new'), got {answer} after damage to another lab's record"


def test_two_flipped_bits_quarantine_node(is_control):
    violation = check_flipped_bits(is_control)
    assert not violation, violation
