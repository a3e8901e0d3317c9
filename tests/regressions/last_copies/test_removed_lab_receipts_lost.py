"""Labs earn a tier with one requester's tasks. The requester is removed, and the labs later replace their nodes one at a time.

The control leaves the requester in the pool. Native tasks need bubblewrap.
"""

import json
import shutil

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import HarnessError, describe_status, measure_wait

REQUESTER, OBSERVER = "lab7", "lab0"


class NativeTaskPool(FoundedPool):
    def add_node(self, lab, name):
        return super().add_node(lab, name, "--allow-native")


def get_counts(pool, *arguments):
    result = pool.run_client(OBSERVER, "--json", "tier", *arguments)
    rows = map(json.loads, result.stdout.splitlines())
    return result, {row["lab"]: (row["accepted_count"], row["tier"]) for row in rows if row["lab"] != REQUESTER}


def check_pool(pool, is_control):
    pool.found_pool(8, 1, "--tier", "0,10TB,10000", "--tier", "5,30TB,100000", "--min-requesters", "1")
    pool.run_client(
        REQUESTER, "job", "submit", "--wrap", "echo $JESPER_TASK_INDEX", "--array", "0-139", "--wait", should_check=True
    )
    if measure_wait(lambda: sum(count for count, _ in get_counts(pool)[1].values()) == 140, 30) is None:
        raise HarnessError(f"the tally is incomplete: {get_counts(pool)}")
    earned = get_counts(pool)[1]
    location = pool.run_client(OBSERVER, "locate", f"{REQUESTER}:_receipts/0", should_check=True).stdout
    replica_labs = [lab for lab in pool.labs[:-1] if f"{lab}.n0" in location]

    if not is_control:
        pool.labs.remove(REQUESTER)
        pool.sign_decision(pool.labs, "remove", REQUESTER)
        pool.stop_node(f"{REQUESTER}.n0")
        pool.wait_until_healthy()
    result, counts = get_counts(pool, "--recount")
    print(
        f"earned (count, tier): {earned}\nrecount before any node is replaced: exit code {result.returncode}, {counts}"
    )
    if result.returncode != 0:
        raise HarnessError(result.stderr)
    # This keeps the check valid for a release in which a removal voids the removed lab's receipts at once.
    expected = counts

    for lab in dict.fromkeys([*replica_labs, OBSERVER]):
        for other_lab in pool.labs:
            pool.run_admin(other_lab, "user", "list")
        pool.deploy_node(pool.add_node(lab, "n1"))
        pool.run_admin(lab, "node", "drain", "n0", "--wait")
        pool.run_admin(lab, "node", "retire", "n0")
        pool.stop_node(f"{lab}.n0")
        shutil.rmtree(pool.get_node_directory(f"{lab}.n0"))
        pool.wait_until_healthy()
        if lab == replica_labs[1]:
            print(f"after two replacements: `tier` exits with {get_counts(pool)[0].returncode}")

    if measure_wait(lambda: (state := get_counts(pool))[0].returncode == 0 and state[1] == expected, 30, 1) is None:
        result, counts = get_counts(pool)
        status = pool.get_status()
        print(result.stderr.strip()[:500])
        print(f"status: {describe_status(status)}, quota: {status['quota']}")
        return f"expected exit code 0 and (count, tier) {expected}; got exit code {result.returncode} and {counts}"
    return None


def test_removed_lab_receipts_lost(is_control):
    with NativeTaskPool() as pool:
        violation = check_pool(pool, is_control)
    assert not violation, violation
