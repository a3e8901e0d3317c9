"""The writer and one replica vote that nothing has changed, and two honest replicas lag. A read must not be stale."""

import time

from regressions.harness.network_faults import CLIENT_GROUP_ID, block_connections, enable_firewall, partition_nodes
from regressions.harness.pool import Pool

ADDRESS = "lab-00:data/key"


def check_two_liars(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1) as pool:
        enable_firewall(pool)
        liars = ["lab-01.n00"] if is_control else ["lab-00.n00", "lab-01.n00"]
        lagging, holders = ["lab-02.n00", "lab-03.n00"], ["lab-04.n00", "lab-05.n00"]
        pool.start_all(dict.fromkeys(liars, "stale-heads"))
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.save_value(ADDRESS, "old")
        time.sleep(2)
        partition_nodes(pool, lagging, [node for node in pool.nodes if node not in lagging])
        pool.save_value(ADDRESS, "new")
        answers = [pool.get_value(ADDRESS, pool.create_client("lab-02")) for _ in range(20)]
        print("the client reaches all members:", {answer: answers.count(answer) for answer in set(answers)})
        block_connections(pool, [CLIENT_GROUP_ID], holders)
        answers += [pool.get_value(ADDRESS, pool.create_client("lab-02"), "3s", CLIENT_GROUP_ID) for _ in range(5)]
        print("the client reaches no honest holder:", answers[20:], pool.query_json("evidence", "list"))
        if (0, "old") in answers:
            return f"expected 'new' or a refusal, got 'old' with exit code 0 in {answers.count((0, 'old'))} of 25 reads"


def test_owner_and_accomplice_serve_stale_value(is_control):
    violation = check_two_liars(is_control)
    assert not violation, violation
