"""A lab's shards spread over new replica groups while one node of the pool is down. Every site has a cap of two.

No shard may then have three members in one site. With --control the node stays up.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from regressions.harness.pool import Pool

LABS_PER_SITE, KEY_COUNT, MAX_POOL_COUNT = 3, 2400, 2


def get_site(node):
    return int(node[4:6]) // LABS_PER_SITE


def find_fullest_site(location):
    return Counter(map(get_site, [location["writer"], *location["replicas"]])).most_common(1)[0]


def check_pool(is_control):
    with Pool("--labs", 12, "--nodes-per-lab", 1, "--lab-sites", "0,3,6,9", "--limit=split_record_count=10") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        first_replicas = pool.query_json("locate", "lab-00:data/0")[0]["replicas"]
        site_counts = Counter(map(get_site, first_replicas))
        stopped_node = min(
            (node for node in pool.nodes[LABS_PER_SITE:] if node not in first_replicas),
            key=lambda node: site_counts[get_site(node)],
        )
        if not is_control:
            pool.stop_node(stopped_node)
        source = pool.root / "source"
        source.mkdir()
        for index in range(KEY_COUNT):
            (source / f"{index:05}").write_text("value")
        pool.run_checked("sync", source, "lab-00:data/", timeout="30s")

        def list_violations(addresses):
            with ThreadPoolExecutor(4) as executor:
                results = executor.map(lambda address: pool.query_json("locate", address), addresses)
            return {
                address: rows[0]
                for address, rows in zip(addresses, results)
                if rows and find_fullest_site(rows[0])[1] > 2
            }

        time.sleep(30)
        violations = list_violations([f"lab-00:data/{index:05}" for index in range(0, KEY_COUNT, 20)])
        if violations:
            time.sleep(20)
        for address, location in list_violations(list(violations)).items():
            site, member_count = find_fullest_site(location)
            print(
                f"{len(violations)} of {KEY_COUNT // 20} sampled keys exceed the cap; the stopped node is {stopped_node}"
            )
            print(f"{address}: writer {location['writer']}, replicas {location['replicas']}")
            for node in [node for node in pool.processes if get_site(node) == site]:
                pool.stop_node(node)
            exit_code = pool.run_command("stat", address, lab=next(iter(pool.processes)).split(".")[0]).returncode
            return (
                f"expected at most 2 members of a shard in one site; got {member_count} in site {site} for 20 s, "
                f"and exit code {exit_code} for a read without that site"
            )
    return None


def check_sites(is_control):
    return next(filter(None, (check_pool(is_control) for _ in range(MAX_POOL_COUNT))), None)


def test_partial_move_exceeds_site_cap(is_control):
    violation = check_sites(is_control)
    assert not violation, violation
