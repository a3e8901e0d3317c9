"""Two complete certificates admit one lab; a first replica's disk was replaced between them.
Each is published while the other half of the pool is down.
Every lab must then read the new lab's value. `--control` stops no node."""

import time

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import describe_result, describe_status, wait_until

APPLICANTS = ["gauss", "euler"]


def check_scenario(is_control):
    with FoundedPool() as pool:
        pool.found_pool(6, 1, "--sponsor-count=2")

        def sign_admissions(suffix):
            for lab in APPLICANTS:
                pool.run_admin("lab0", "pool", "admit", f"{lab}/lab.toml", "-o", f"{lab}-{suffix}.toml")
                (pool.root / "lab1/pool.updates").write_bytes((pool.root / "lab0/pool.updates").read_bytes())
                pool.run_admin("lab1", "pool", "sign", f"{lab}-{suffix}.toml", "--offline")

        for lab in APPLICANTS:
            pool.create_lab(lab, 1)
        sign_admissions(2)
        pool.replace_disk("lab5.n0")
        time.sleep(5)
        pool.wait_until_healthy()
        sign_admissions(3)
        nodes = list(pool.processes)
        for index, stopped in ((2, nodes[3:]), (3, nodes[:3])):
            pool.stop_nodes([] if is_control else stopped)
            pool.start_nodes(set(nodes) - set(stopped) - set(pool.processes))
            time.sleep(3)
            for lab in APPLICANTS:
                print(describe_result(pool.run_client(f"lab{index}", "pool", "publish", f"{lab}-{index}.toml")))
            time.sleep(3)
        pool.start_nodes(set(nodes) - set(pool.processes))
        time.sleep(5)
        for lab in APPLICANTS:
            # A refused publication is repeated after the outage.
            wait_until(lambda lab=lab: pool.run_client("lab2", "pool", "publish", f"{lab}-2.toml").returncode == 0, 30)
            pool.run_admin(lab, "lab", "join", "--pool", "pool.toml")
            pool.deploy_node(f"{lab}.n0")

        def list_failures(lab):
            results = {"create": pool.run_client(lab, "namespace", "create", "raw", "--shared")}
            if results["create"].returncode == 0:
                results["put"] = pool.put_value(lab, "raw/a", "saved")
                results |= {f"get by {reader}": pool.run_client(reader, "get", f"{lab}:raw/a") for reader in pool.labs}
            return [
                f"{lab}: {name}: {describe_result(result)}" for name, result in results.items() if result.returncode
            ]

        failures = [
            failure
            for lab in APPLICANTS
            if not wait_until(lambda lab=lab: not list_failures(lab), 60)
            for failure in list_failures(lab)
        ]
        print(describe_status(pool.get_status()))
        return "\n".join(failures)


def test_two_admissions_split_membership(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
