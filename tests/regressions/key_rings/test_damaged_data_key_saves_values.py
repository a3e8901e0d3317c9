"""Flips one bit of `data_keys` in a client config, saves a private value with it, and reads it after a recovery."""

import re
import shutil

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def flip_data_key_bit(path):
    text = path.read_text()
    digits = re.compile(r'"([0-9a-f]{64})"').search(text, text.index("data_keys"))
    offset = next(index for index in range(*digits.span(1)) if text[index].isdigit())
    path.write_text(text[:offset] + chr(ord(text[offset]) ^ 1) + text[offset + 1 :])


def check_damaged_config(is_control):
    with Pool(is_json=False) as pool:
        pool.start_all()
        lab_directory, user_config = pool.directory / "lab-00", pool.get_config(user="instrument")
        pool.run_checked("namespace", "create", "raw")
        pool.run_checked("user", "add", "instrument", "--lab-dir", lab_directory)
        if not is_control:
            flip_data_key_bit(user_config)
        put = pool.run_command("put", "-", "lab-00:raw/a", config=user_config, input_text="saved value")
        print(f"put: {describe_result(put)}")
        if put.returncode != 0 and not is_control:
            return None
        print(
            f"get with the same config: {describe_result(pool.run_command('get', 'lab-00:raw/a', config=user_config))}"
        )
        # The rotation overwrites the only copy of the damaged key.
        pool.run_checked("user", "rotate", "instrument", "--lab-dir", lab_directory)
        print(
            f"get after `user rotate`: {describe_result(pool.run_command('get', 'lab-00:raw/a', config=user_config))}"
        )
        recovered = pool.root / "recovered"
        recovered.mkdir()
        for name in ["root.toml", "pool.toml"]:
            shutil.copy(lab_directory / name, recovered)
        pool.run_checked("user", "rotate", "admin", "--lab-dir", recovered, lab=None)
        result = pool.run_command("get", "lab-00:raw/a", config=recovered / "client.toml")
        if result.stdout != "saved value":
            return f"expected a refused put, or a value that root.toml recovers; got a saved put, and for its get {describe_result(result)}"
    return None


def test_damaged_data_key_saves_values(is_control):
    violation = check_damaged_config(is_control)
    assert not violation, violation
