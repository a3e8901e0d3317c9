"""Changes of a lab's nodes and users."""

import shutil
import time
from pathlib import Path

from .support import HarnessError, describe_result


def add_node(pool, lab, name):
    port = 30000 + 2 * len(pool.nodes)
    pool.run_checked(
        "node",
        "add",
        name,
        "--lab-dir",
        pool.directory / lab,
        "--address",
        f"127.0.0.1:{port}",
        "--listen",
        f"127.0.0.1:{port}",
        lab=lab,
    )
    pool.node_directories[f"{lab}.{name}"] = pool.directory / lab / "nodes" / name
    return pool.nodes[-1]


def retire_node(pool, node):
    lab, name = node.split(".")
    pool.run_checked("node", "retire", name, "--force", "--lab-dir", pool.directory / lab, lab=lab)


def copy_lab_directory(pool, name, lab="lab-00"):
    """Returns a copy of the lab directory without its nodes, as a backup of it would be."""
    ignored = shutil.ignore_patterns("nodes", "state")
    return Path(shutil.copytree(pool.get_lab_directory(lab), pool.root / name, ignore=ignored))


def add_users(pool):
    """Creates the private namespace raw and the users alice and bob, whose directories move to `pool.root`."""
    pool.run_checked("namespace", "create", "raw", config=pool.get_config())
    for user in ["alice", "bob"]:
        pool.run_checked("user", "add", user, "--lab-dir", pool.get_lab_directory())
        shutil.move(pool.get_config(user=user).parent, pool.root / user)


def check_value_and_revocation(pool, lab_directories):
    """Checks that lab-00:raw/a is readable and alice is refused, after `lab publish` in each of `lab_directories`."""
    for directory in lab_directories:
        print(
            f"lab publish in {directory.name}: {describe_result(pool.run_command('lab', 'publish', '--lab-dir', directory))}"
        )
    time.sleep(3)
    reader, revoked = pool.root / "bob" / "client.toml", pool.root / "alice" / "client.toml"
    pool.run_checked("pool", "labs", config=reader)
    violations = []
    result = pool.run_command("get", "lab-00:raw/a", config=reader)
    if result.stdout != "saved value":
        violations.append(f"get as bob gives {describe_result(result)}")
    if pool.run_command("put", "-", "lab-00:raw/b", config=revoked, input_text="x").returncode == 0:
        violations.append("the revoked user alice saved a value")
    if violations:
        return f"expected the saved value to stay readable and alice to stay revoked; got: {'; '.join(violations)}"
    return None


def run_lab_command(pool, directory, *arguments):
    """Runs a command with `--lab-dir`, again if a node refuses it with a retry hint."""
    for _ in range(20):
        result = pool.run_command(*arguments, "--lab-dir", directory, lab=None)
        if "overloaded" not in result.stderr:
            break
        time.sleep(0.5)
    return result


def require_lab_success(pool, directory, *arguments):
    if (result := run_lab_command(pool, directory, *arguments)).returncode != 0:
        raise HarnessError(f"{arguments[:3]} in {directory.name} gave {describe_result(result)}")


def add_scoped_user(pool, directory, namespace_count):
    """Each namespace adds 67 bytes to the lab's node list and about 240 to its key ring."""
    require_lab_success(
        pool, directory, "user", "add", "wide", *(f"--namespace={index:063}" for index in range(namespace_count))
    )


def enlarge_membership(pool, namespace_counts):
    """Gives the lab at each index a key ring, and a user whose scope has that many namespaces."""
    directories = [pool.directory / f"lab-{index:02}" for index in range(len(namespace_counts))]
    for directory in directories:
        require_lab_success(pool, directory, "user", "rotate", "admin")
    for directory, namespace_count in zip(directories, namespace_counts):
        add_scoped_user(pool, directory, namespace_count)
    time.sleep(5)
