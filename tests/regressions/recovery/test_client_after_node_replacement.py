"""A client keeps writing while four of six labs replace their node, one at a time, and then reads. The control replaces two."""

import shutil

import jesper

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import measure_wait


def check_pool(pool, is_control):
    pool.found_pool(6, 1)
    pool.run_client("lab0", "namespace", "create", "raw", should_check=True)
    pool.run_admin("lab0", "user", "add", "instrument")
    client = jesper.Client(pool.get_config("lab0/users/instrument"))
    client.put("lab0:raw/first", b"1")
    for lab in pool.labs[1:3] if is_control else pool.labs[1:5]:
        pool.deploy_node(pool.add_node(lab, "n1"))
        pool.run_admin(lab, "node", "drain", "n0", "--wait")
        pool.run_admin(lab, "node", "retire", "n0")
        pool.stop_node(f"{lab}.n0")
        shutil.rmtree(pool.get_node_directory(f"{lab}.n0"))
        pool.wait_until_healthy()
        client.put(f"lab0:raw/{lab}", b"2")
    errors = []

    def is_readable():
        try:
            return client.get("lab0:raw/first").value == b"1"
        except jesper.JesperError as error:
            errors.append(error)
            return False

    if measure_wait(is_readable, 60) is None:
        print(errors[-1])
        command = pool.run_client("lab0/users/instrument", "get", "lab0:raw/first")
        return (
            f"expected the value from a {pool.get_status()['health']} pool; got {len(errors)} {type(errors[-1]).__name__}s "
            f"in 60 s, and exit code {command.returncode} from a new process with the same config"
        )
    return None


def test_client_after_node_replacement(is_control):
    with FoundedPool() as pool:
        violation = check_pool(pool, is_control)
    assert not violation, violation
