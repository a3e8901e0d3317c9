"""One bit flips in the key ring of an offline lab directory's lab.toml. --control flips none."""

import re
import shutil

from regressions.harness.membership import copy_lab_directory
from regressions.harness.pool import Pool
from regressions.harness.support import HarnessError, describe_result

GENERATION_TAG = b"JKG\x02"


def check_damaged_file(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", lab=None, is_json=False) as pool:
        pool.start_all()
        directory, admin = copy_lab_directory(pool, "offline"), pool.get_config()
        lab_path, receipt = directory / "lab.toml", pool.root / "a.receipt"

        def publish_change(*arguments):
            result = pool.run_command(*arguments, "--offline", "--lab-dir", directory)
            return pool.run_command("pool", "publish", lab_path, config=admin) if result.returncode == 0 else result

        def require_change(*arguments):
            if (result := publish_change(*arguments)).returncode != 0:
                raise HarnessError(f"{arguments}: {describe_result(result)}")

        pool.run_checked("namespace", "create", "raw", config=admin)
        for user in ["alice", "bob"]:
            require_change("user", "add", user)
        require_change("user", "revoke", "alice")
        pool.run_checked("put", "-", "lab-00:raw/a", "--receipt", receipt, config=admin, input_text="saved value")
        require_change("user", "revoke", "bob")

        if not is_control:
            generation = receipt.read_bytes().split(GENERATION_TAG)[1][:4].hex()
            text = lab_path.read_text()
            start = text.index(generation, text.index("key_ring"))
            index = start + re.search("[0-9b-e]", generation).start()
            lab_path.write_text(text[:index] + chr(ord(text[index]) ^ 1) + text[index + 1 :])
        print(f"user add carol, and its publication: {describe_result(publish_change('user', 'add', 'carol'))}")

        recovery_directory = pool.root / "recovered"
        recovery_directory.mkdir()
        for name in ["root.toml", "pool.toml"]:
            shutil.copy(directory / name, recovery_directory)
        pool.run_checked("user", "rotate", "admin", "--lab-dir", recovery_directory)
        result = pool.run_command("get", "lab-00:raw/a", config=recovery_directory / "client.toml")
        if result.stdout != "saved value":
            return f"expected a refusal of the damaged lab.toml, and a readable value; got {describe_result(result)}"
    return None


def test_damaged_lab_file_drops_generation(is_control):
    violation = check_damaged_file(is_control)
    assert not violation, violation
