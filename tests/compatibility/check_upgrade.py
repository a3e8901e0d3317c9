"""Checks the upgrade of a stopped pool, and that a pool that is upgraded node by node loses nothing.

Usage: check_upgrade.py OLD_BINARY NEW_BINARY --check CHECK

For `rolling`, the two `jesper` binaries must be of adjacent levels. For the other checks, they must have no level in common.
"""

import argparse
import contextlib
import random
import re
import shlex
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from pool_seeds import build_seed_options, get_test_seed

from workspace import Workspace, wait_until

LABS = [f"lab-{index:02}" for index in range(8)]
VERSION_MISMATCH = re.compile(rb"has level \d+, but this process has level \d+")


class Upgrade:
    """A pool, its two binaries, and the writes that either of them has reported as saved."""

    def __init__(self, old: Workspace, new: Workspace) -> None:
        self.old, self.new = old, new
        self.saved_values: dict[tuple[str, str], bytes] = {}

    def try_put(self, workspace: Workspace, lab: str, key: str, size: int = 100, timeout: str = "60s") -> bool:
        value = random.randbytes(size)
        result = workspace.try_command(f"--timeout {timeout} put - {lab}:data/{key}", lab, value)
        assert result.returncode in {0, 4}, result
        if result.returncode == 0:
            self.saved_values[lab, key] = value
        return result.returncode == 0

    def run_mixed_operations(self, lab: str, key: str) -> list[bool]:
        """Writes and lists with both binaries. Returns whether the old and the new one saved their writes."""
        is_saved = []
        for index, workspace in enumerate([self.old, self.new]):
            is_saved.append(self.try_put(workspace, lab, f"{key}/{index}", timeout="3s"))
            listing = workspace.try_command(f"--timeout 1s --json ls {lab}:data/", lab)
            assert listing.returncode in {0, 4}, listing
            for owner, saved_key in list(self.saved_values) if listing.returncode == 0 else []:
                assert owner != lab or f'"{saved_key}"'.encode() in listing.stdout, (saved_key, listing)
        return is_saved

    def assert_nothing_lost(self) -> None:
        try:
            wait_until("the upgraded pool has no problem", lambda: not self.new.list_problem_kinds())
        except TimeoutError:
            print(self.new.try_command("status").stdout.decode())
            raise
        assert all(self.try_put(self.new, lab, "upgraded") for lab in LABS)
        for (lab, key), value in self.saved_values.items():
            assert self.new.run_command(f"--timeout 60s get {lab}:data/{key}", lab) == value, (lab, key)
        print(f"  all {len(self.saved_values)} saved values are readable")


def get_test_name(old_binary: Path) -> str:
    return "upgrade/" + subprocess.check_output([old_binary, "--version"], text=True).strip()


@contextlib.contextmanager
def start_old_pool(old_binary: Path, new_binary: Path, options: str = "") -> Iterator[Upgrade]:
    with tempfile.TemporaryDirectory() as directory:
        upgrade = Upgrade(Workspace(old_binary, Path(directory)), Workspace(new_binary, Path(directory)))
        options += " " + shlex.join(build_seed_options(get_test_name(old_binary) + options))
        upgrade.old.run_command(f"dev up --dir pool --detach --limit split_record_count=8 {options}")
        try:
            for lab in LABS:
                upgrade.old.run_command("namespace create data", lab)
                assert all(upgrade.try_put(upgrade.old, lab, f"initial/{index}", 5**index) for index in range(10))
            upgrade.old = copy_clients(upgrade.old)
            yield upgrade
        finally:
            upgrade.new.run_command("dev down --dir pool")


def copy_clients(workspace: Workspace) -> Workspace:
    """Returns clients with their own state directories, because an old client refuses one that a new client wrote."""
    copy = Workspace(workspace.binary, workspace.directory, "old-client.toml")
    for directory in (workspace.directory / "pool" / lab for lab in LABS):
        shutil.copytree(directory / "state", directory / "old-state")
        config = (directory / workspace.config_name).read_text()
        (directory / copy.config_name).write_text(config.replace('"state"', '"old-state"'))
    return copy


def check_stopped_upgrade(upgrade: Upgrade) -> None:
    old, new = upgrade.old, upgrade.new
    read_command = "--timeout 1s get lab-00:data/initial/0"
    result = new.try_command(read_command)
    assert result.returncode == 4 and VERSION_MISMATCH.search(result.stderr), result
    old.run_command("dev down --dir pool")
    new.run_command("dev up --dir pool --detach")
    upgrade.assert_nothing_lost()
    result = old.try_command(read_command)
    assert result.returncode != 0 and b"version" in result.stderr, result

    new.run_command("dev down --dir pool")
    node_directory = new.get_node_directory("lab-00.n00")
    files = read_files(node_directory / "data")
    result = old.try_command("dev start --dir pool lab-00.n00")
    assert result.returncode != 0 and b"format version" in result.stderr, result
    assert read_files(node_directory / "data") == files, "the old binary changed an upgraded data directory"


def check_partial_upgrade(upgrade: Upgrade) -> None:
    nodes = [row["node"] for row in upgrade.old.read_rows("node list")]
    random.shuffle(nodes)
    for node in nodes:
        upgrade.old.stop_node(node, random.choice([signal.SIGTERM, signal.SIGKILL]))
        upgrade.new.run_command(f"dev start --dir pool {node}")
        with ThreadPoolExecutor(len(LABS)) as executor:
            results = executor.map(upgrade.run_mixed_operations, LABS, [node] * len(LABS))
            old_count, new_count = map(sum, zip(*results, strict=True))
        print(f"  upgraded {node}: old clients saved {old_count} writes, and new clients {new_count}", flush=True)
    log = (upgrade.new.get_node_directory(nodes[0]) / "node.log").read_bytes()
    assert VERSION_MISMATCH.search(log), log
    upgrade.assert_nothing_lost()


def check_rolling_upgrade(upgrade: Upgrade) -> None:
    old, new = upgrade.old, upgrade.new

    def write_and_read(lab: str, key: str) -> None:
        for writer, reader in [(old, new), (new, old)]:
            full_key = f"{key}/{writer.config_name}"
            assert upgrade.try_put(writer, lab, full_key, random.choice([100, 300_000])), (lab, full_key)
            value = reader.run_command(f"--timeout 60s get {lab}:data/{full_key}", lab)
            assert value == upgrade.saved_values[lab, full_key], (lab, full_key)

    def restart_node(workspace: Workspace, node: str, key: str) -> None:
        assert new.sum_metric("rejected_connections_total") == 0, "a node could not decode what a peer sent"
        old.stop_node(node, random.choice([signal.SIGTERM, signal.SIGKILL]))
        workspace.run_command(f"dev start --dir pool {node}")
        with ThreadPoolExecutor(len(LABS)) as executor:
            list(executor.map(write_and_read, LABS, [key] * len(LABS)))

    # A scheduler of the old release must not leave outputs that later count as a failed reproduction.
    submit = "--timeout 60s job submit --wait"
    old.run_command(f"{submit} --name count --array 0-2 --wrap 'echo $JESPER_TASK_COUNT'")
    new.run_command("--timeout 60s job export count -o count.toml")
    repeat_subset = f"{submit} count.toml --array 1"
    result = new.try_command(repeat_subset, "lab-01")
    assert result.returncode == 2 and b"until level 6 is active" in result.stderr, result

    nodes = [row["node"] for row in old.read_rows("node list")]
    random.shuffle(nodes)
    for node in nodes:
        restart_node(new, node, f"upgraded/{node}")
    restart_node(old, nodes[0], "returned")
    restart_node(new, nodes[0], "upgraded-again")

    level = new.read_rows("status")[0]["active_level"] + 1
    new.run_command(f"--timeout 60s pool activate {level} -o activation.toml --lab-dir pool/lab-00")
    for lab in LABS[1 : len(LABS) // 2 + 1]:
        new.run_command(f"--timeout 60s pool sign activation.toml --lab-dir pool/{lab}", lab)
    assert new.read_rows("status")[0]["active_level"] == level
    restart_node(new, nodes[1], "activated")
    upgrade.assert_nothing_lost()
    wait_until("lab-01 knows the activation", lambda: new.read_rows("status", "lab-01")[0]["active_level"] == level)
    new.run_command(repeat_subset, "lab-01")

    new.run_command("dev down --dir pool")
    data_directory = new.get_node_directory(nodes[0]) / "data"
    files = read_files(data_directory)
    result = old.try_command(f"dev start --dir pool {nodes[0]}")
    assert result.returncode != 0 and b"format version" in result.stderr, result
    assert read_files(data_directory) == files, "the old binary changed an upgraded data directory"


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary", type=Path)
    parser.add_argument("new_binary", type=Path)
    parser.add_argument("--check", choices=["stopped", "partial", "rolling"], required=True)
    arguments = parser.parse_args()
    binaries = arguments.old_binary.resolve(), arguments.new_binary.resolve()
    random.seed(get_test_seed(get_test_name(binaries[0])))
    # The nodes are detached, so SIGTERM must unwind to their clean-up.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if arguments.check == "stopped":
        print("Upgrade of a stopped pool")
        with start_old_pool(*binaries) as upgrade:
            check_stopped_upgrade(upgrade)
    if arguments.check == "partial":
        print("Upgrade node by node, while each version replaces the other's replicas")
        with start_old_pool(*binaries, "--limit repair_grace_ms=5s") as upgrade:
            check_partial_upgrade(upgrade)
    if arguments.check == "rolling":
        print("Upgrade node by node without a refusal, return of one node, and activation")
        with start_old_pool(*binaries, "--allow-native") as upgrade:
            check_rolling_upgrade(upgrade)


if __name__ == "__main__":
    main()
