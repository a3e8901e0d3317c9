"""Three replicas and the owner's nodes start from directories of release 0.2.0. They must refuse writes until a fourth
replica is up.

`--control` starts all nodes, and expects no refusal.
"""

import shutil
import subprocess
from pathlib import Path

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result

ADDRESS = "lab-00:raw/counter"
ARCHIVE = Path(__file__).parents[2] / "compatibility/format-2/main.tar.xz"


def extract_fixture(pool):
    """With `--touch`, not even the files' times show that they are copies."""
    shutil.rmtree(pool.directory)
    subprocess.run(["tar", "--extract", "--touch", "--file", ARCHIVE, "--directory", pool.root, "pool"], check=True)
    pool.node_directories = {f"{path.parts[-3]}.{path.name}": path for path in pool.directory.glob("lab-*/nodes/*")}


def test_upgrade_needs_five_members(is_control):
    with Pool() as pool:
        extract_fixture(pool)
        pool.start_nodes(pool.nodes)
        replicas = pool.locate_key(ADDRESS, timeout="60s")["replicas"]
        pool.stop_nodes(pool.nodes)
        extract_fixture(pool)
        pool.start_nodes(pool.nodes if is_control else pool.list_lab_nodes("lab-00") + replicas[:3])
        if not is_control:
            pool.wait_until_listening(pool.processes)
            result = pool.put_value(ADDRESS, "value", timeout="10s")
            assert result.returncode == 4, f"expected a refusal, got {describe_result(result)}"
            pool.start_node(replicas[3])
        result = pool.put_value(ADDRESS, "value", timeout="60s")
        assert result.returncode == 0, result.stderr
