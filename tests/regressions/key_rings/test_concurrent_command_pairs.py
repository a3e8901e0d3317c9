"""Two copies of a lab directory run every pair of commands at once, in a seeded order and with seeded offsets.
The exit codes and the published state must be those of a sequential execution.

`--control` runs the commands in sequence.
"""

import itertools
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from regressions.harness.membership import copy_lab_directory, require_lab_success, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, wait_until

SEED = 1
MAX_OFFSET_SECONDS = 0.01
COMMANDS = {
    "add_user": "user add new-{index}",
    "add_offline": "user add new-{index} --offline",
    "rotate_user": "user rotate old-{index}",
    "revoke_user": "user revoke old-{index}",
    "add_node": "node add new-{index} --address 127.0.0.1:1",
    "set_weight": "node set old-{index} --weight 7",
    "set_address": "node set old-{index} --address 127.0.0.1:2",
    "drain_node": "node drain old-{index}",
    "retire_node": "node retire old-{index} --force",
    "rotate_root": "lab rotate-key",
}
NODE_CHANGES = {"set_weight", "set_address", "drain_node", "retire_node"}


def execute_sequentially(steps):
    """Returns the indexes of the copies whose command succeeds, and the final state, for `(copy_index, command)`."""
    has_old_node = any(command in NODE_CHANGES for _, command in steps)
    state = {"users": {"old": []}, "nodes": {"old": ["active", "127.0.0.1:1", 100]} if has_old_node else {}}
    users, nodes, successes = state["users"], state["nodes"], set()
    for copy_index, command in steps:
        match command:
            case "add_user" | "add_offline" if "new" not in users:
                users["new"] = [copy_index]
            case "rotate_user" if "old" in users:
                users["old"] = [copy_index]
            case "revoke_user" if "old" in users:
                del users["old"]
            case "add_node" if "new" not in nodes:
                nodes["new"] = ["active", "127.0.0.1:1", 100]
            case "rotate_root" if all(node[0] == "retired" for node in nodes.values()):
                # The other copy lacks the new root key.
                return successes | {copy_index}, state
            case _ if command not in NODE_CHANGES or nodes["old"][0] == "retired":
                continue
            case "set_weight":
                nodes["old"][2] = 7
            case "set_address":
                nodes["old"][1] = "127.0.0.1:2"
            case _:
                nodes["old"][0] = "draining" if command == "drain_node" else "retired"
        successes.add(copy_index)
    return successes, state


def list_valid_outcomes(pair):
    orders = list(itertools.permutations(enumerate(pair)))
    # `pool publish` refuses a file that lacks the first command's change.
    orders += [order[:1] for order in orders if order[1][1] == "add_offline"]
    return [execute_sequentially(order) for order in orders]


def read_state(pool, directories, index):
    """Returns each user of round `index` with the copies that hold its valid key, and each node's entry."""

    def has_valid_key(directory, name):
        config = directory / "users" / name / "client.toml"
        return config.exists() and pool.run_command("pool", "labs", config=config).returncode == 0

    suffix, users, nodes = f"-{index}", {}, {}
    for row in pool.query_json("user", "list", "--lab-dir", directories[0], lab=None):
        if (name := row["name"]).endswith(suffix):
            users[name.removesuffix(suffix)] = [copy for copy in (0, 1) if has_valid_key(directories[copy], name)]
    for row in pool.query_json("node", "list", lab="lab-01"):
        if (name := row["node"].removeprefix("lab-00.")).endswith(suffix):
            nodes[name.removesuffix(suffix)] = [row["state"], row["address"], row["weight"]]
    return {"users": users, "nodes": nodes}


def check_pair(pool, executor, directories, index, pair, offsets):
    def run_step(directory, command, offset_seconds):
        time.sleep(offset_seconds)
        result = run_lab_command(pool, directory, *COMMANDS[command].format(index=index).split())
        if command == "add_offline":
            return pool.run_command("pool", "publish", directory / "lab.toml", lab="lab-01")
        return result

    require_lab_success(pool, directories[0], "user", "add", f"old-{index}")
    shutil.rmtree(directories[0] / "users" / f"old-{index}")
    if NODE_CHANGES & set(pair):
        require_lab_success(pool, directories[0], "node", "add", f"old-{index}", "--address", "127.0.0.1:1")
    require_lab_success(pool, directories[1], "user", "list")
    results = list(executor.map(run_step, directories, pair, offsets))
    successes = {copy for copy in (0, 1) if results[copy].returncode == 0}
    for copy in successes:
        if pair[copy] == "rotate_root":
            shutil.copy(directories[copy] / "root.toml", directories[1 - copy])
    expected = list_valid_outcomes(pair)
    assert wait_until(lambda: (successes, read_state(pool, directories, index)) in expected, 20), (
        f"{pair}: expected one of {expected}; got {read_state(pool, directories, index)} "
        f"after {[describe_result(result) for result in results]}"
    )
    # A root key rotation needs a response from every node that is not retired.
    for name, (state, *_) in read_state(pool, directories, index)["nodes"].items():
        if state != "retired":
            require_lab_success(pool, directories[0], "node", "retire", f"{name}-{index}", "--force")


def test_concurrent_command_pairs(is_control):
    generator, pairs = random.Random(SEED), list(itertools.combinations_with_replacement(COMMANDS, 2))
    generator.shuffle(pairs)
    with Pool(timeout="30s") as pool, ThreadPoolExecutor(1 if is_control else 2) as executor:
        pool.start_all()
        directories = [copy_lab_directory(pool, name) for name in ("first", "second")]
        for index, pair in enumerate(pairs):
            offsets = [generator.uniform(0, MAX_OFFSET_SECONDS) for _ in pair]
            check_pair(pool, executor, directories, index, generator.sample(pair, 2), offsets)
