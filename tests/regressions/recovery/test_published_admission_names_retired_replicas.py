"""Between the offline signatures of an admission and `pool publish`, three of its first replicas are
drained and retired without --force. The new lab must be able to write, or the publication must fail. `--control` retires none."""

import re
import tomllib

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import describe_result, describe_status, require, wait_until


def check_scenario(is_control):
    with FoundedPool() as pool:
        pool.found_pool(6, 1, "--sponsor-count=2")
        (node,) = pool.create_lab("gauss", 1)
        pool.run_admin("lab0", "pool", "admit", "gauss/lab.toml", "-o", "admit.toml", "--offline")
        pool.run_admin("lab1", "pool", "sign", "admit.toml", "--offline")
        certificate = (pool.root / "admit.toml").read_text()
        get_key = lambda lab: re.search(
            "[0-9a-f]{64}", tomllib.loads((pool.root / lab / "lab.toml").read_text())["lab"]["nodes"][0]
        )[0]
        labs = [lab for lab in pool.labs if get_key(lab) in certificate]
        require(len(labs) == 5, certificate)
        for lab in labs[: 0 if is_control else 3]:
            pool.deploy_node(pool.add_node(lab, "n1"))
            pool.run_admin(lab, "node", "drain", "n0", "--wait")
            pool.run_admin(lab, "node", "retire", "n0")
            pool.stop_node(f"{lab}.n0")
        publication = pool.run_client("lab2", "pool", "publish", "admit.toml")
        print("publish:", describe_result(publication))
        if publication.returncode != 0:
            is_expected = not is_control and "of the first replicas" in publication.stderr
            return None if is_expected else describe_result(publication)
        pool.run_admin("gauss", "lab", "join", "--pool", "pool.toml")
        pool.deploy_node(node)
        create_namespace = lambda: pool.run_client("gauss", "namespace", "create", "raw")
        if wait_until(lambda: create_namespace().returncode == 0, 60):
            return None
        print(describe_result(create_namespace()), describe_status(pool.get_status()))
        for command in (["repair", "--force"], ["accept-loss"]):
            print(command, describe_result(pool.run_client("gauss", *command)))
        return f"the new lab cannot write for 60 s; after repair --force and accept-loss: {describe_result(create_namespace())}"


def test_published_admission_names_retired_replicas(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
