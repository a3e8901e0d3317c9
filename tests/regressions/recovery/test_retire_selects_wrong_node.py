"""Two copies of a lab directory run `node add n1`, and half of the nodes hold each list, as releases before 0.5.0 allowed.
The lab must still be able to rotate its root key, and must not be told to retire its working node.

`--control` gives the two nodes different names.
"""

import json
import re
import shutil
import time

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import describe_result, require, require_within


def check_scenario(is_control):
    with FoundedPool() as pool:
        pool.found_pool(6, 1)
        shutil.copytree(pool.root / "lab0", pool.root / "copy")
        directories, names = ["lab0", "copy"], ["n1", "n2" if is_control else "n1"]
        addresses = [pool.allocate_address() for _ in directories]

        def list_nodes():
            rows = map(json.loads, pool.run_client("lab1", "--json", "node", "list").stdout.splitlines())
            return [(row["node"], row["state"], row["address"]) for row in rows if row["lab"] == "lab0"]

        halves = [list(pool.processes)[:3], list(pool.processes)[3:]]
        pool.stop_nodes(halves[0] + halves[1])
        for directory, name, address, holders in zip(directories, names, addresses, halves, strict=True):
            pool.run_admin(directory, "node", "add", name, "--address", address, "--offline")
            for node in holders:
                shutil.copy(pool.root / directory / "nodes" / name / "pool.updates", pool.get_node_directory(node))
        pool.start_nodes(halves[0] + halves[1])
        paths = [pool.get_node_directory(node) / "pool.updates" for node in pool.processes]
        require_within(lambda: len({path.read_bytes() for path in paths}) == 1, 60, "equal memberships")
        nodes = list_nodes()
        require(any(state == "draining" for _, state, _ in nodes), f"the lists do not conflict: {nodes}")
        (index,) = [
            addresses.index(address) for _, state, address in nodes if state == "active" and address in addresses
        ]
        directory = directories[index]
        pool.deploy_node(f"lab0.{names[index]}", directory)
        time.sleep(3)
        for _ in range(3):
            result = pool.run_admin(directory, "lab", "rotate-key", should_check=False)
            if result.returncode == 0:
                return None
            name = re.search(r"do not respond: lab0\.([\w-]+)", result.stderr)[1]
            retirement = pool.run_admin(directory, "node", "retire", name, "--force", should_check=False)
            print(f"node retire {name} --force: {describe_result(retirement)}; {list_nodes()}")
        return f"expected the unused node to be retired and the rotation to succeed; got {list_nodes()} and {describe_result(result)}"


def test_retire_selects_wrong_node(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
