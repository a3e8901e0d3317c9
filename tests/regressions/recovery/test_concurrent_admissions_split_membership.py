"""Two different certificates admit one lab, and are published at once. Exactly one must take effect, at all nodes.

`--control` publishes them in sequence.
"""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import describe_result

APPLICANTS = ["gauss", "euler", "noether", "hilbert", "riemann", "cantor"]
WEIGHT_CAPS = [200, 300]


def test_concurrent_admissions_split_membership(is_control):
    with FoundedPool() as pool, ThreadPoolExecutor(1 if is_control else 2) as executor:
        pool.found_pool(6, 1, "--sponsor-count=2")
        publish_file = lambda lab, path: pool.run_client(lab, "--timeout=30s", "pool", "publish", path)
        for lab in APPLICANTS:
            pool.create_lab(lab, 1)
            paths = [f"{lab}-{weight_cap}.toml" for weight_cap in WEIGHT_CAPS]
            for path, weight_cap in zip(paths, WEIGHT_CAPS, strict=True):
                pool.run_admin("lab0", "pool", "admit", f"{lab}/lab.toml", "--weight-cap", weight_cap, "-o", path)
                shutil.copy(pool.root / "lab0/pool.updates", pool.root / "lab1")
                pool.run_admin("lab1", "pool", "sign", path, "--offline")
            results = list(executor.map(publish_file, ["lab2", "lab3"], paths))
            indexes = [index for index, result in enumerate(results) if result.returncode == 0]
            assert len(indexes) == 1, f"expected one admission of {lab}; got {list(map(describe_result, results))}"

            # A node that holds the other certificate would report it to some of these clients.
            for reader in pool.labs:
                lines = pool.run_client(reader, "--json", "pool", "labs", should_check=True).stdout.splitlines()
                weight_caps = [row["weight_cap"] for row in map(json.loads, lines) if row["lab"] == lab]
                assert weight_caps == [WEIGHT_CAPS[indexes[0]]], f"{reader} has the refused admission of {lab}"
            pool.run_admin(lab, "lab", "join", "--pool", "pool.toml")
            pool.deploy_node(f"{lab}.n0")
