"""Revokes a user from a backup of the lab directory that was made when `lab create` asked for one."""

import shutil
import time

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require_within

NAMES = ["ada", "bohr", "curie", "dirac", "euler", "fermi"]


def check_revocation(is_control):
    with Pool(is_json=False) as pool:
        # This pool is founded by the documented commands, so the generated one is not started.
        def run_lab_command(name, *arguments):
            return pool.run_checked(*arguments, "--lab-dir", pool.root / name, lab=None).stdout

        for index, name in enumerate(NAMES):
            run_lab_command(name, "lab", "create", name)
            run_lab_command(name, "node", "add", "n1", "--address", f"127.0.0.1:{27400 + 2 * index}")
        run_lab_command("ada", "user", "add", "alice")
        if not is_control:
            shutil.copytree(pool.root / "ada", pool.root / "backup")
        pool_file = pool.root / "pool.toml"
        pool.run_checked("pool", "found", *(pool.root / name / "lab.toml" for name in NAMES), "-o", pool_file, lab=None)
        for name in NAMES:
            run_lab_command(name, "lab", "join", "--pool", pool_file)
        if is_control:
            shutil.copytree(pool.root / "ada", pool.root / "backup")
        pool.node_directories = {name: pool.root / name / "nodes/n1" for name in NAMES}
        for name in NAMES:
            pool.start_node(name)
        alice = pool.root / "ada/users/alice/client.toml"
        require_within(lambda: pool.get_status(config=alice).get("health") == "healthy", 60, "a healthy pool")
        pool.run_checked("namespace", "create", "raw", config=alice)

        # The documented recovery adds pool.toml to the backup.
        shutil.copy(pool_file, pool.root / "backup")
        revocation = pool.run_command("user", "revoke", "alice", "--lab-dir", pool.root / "backup", lab=None)
        output = (revocation.stdout + revocation.stderr).strip()
        print(f"user revoke: exit code {revocation.returncode}: {output}")
        if revocation.returncode != 0 or any(word in output for word in ["join", "publish"]):
            return None
        time.sleep(5)
        if (put := pool.run_command("put", "-", "ada:raw/a", config=alice, input_text="x")).returncode == 0:
            return f"expected a refused key, or a notice that nothing was published; got {output!r}, and for alice's put {describe_result(put)}"
    return None


def test_revocation_in_early_backup(is_control):
    violation = check_revocation(is_control)
    assert not violation, violation
