"""A config of release 0.2.0 has no checksum of `data_keys`. With one flipped bit there, it must not save a value that
no other config decrypts. `--control` flips no bit.
"""

import re

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require
from regressions.key_rings.test_damaged_data_key_saves_values import flip_data_key_bit


def remove_checksum(path):
    text, checksum_count = re.subn(r"(?m)^checksum = .*\n", "", path.read_text())
    require(checksum_count == 1, f"{path} has {checksum_count} checksums")
    path.write_text(text)


def test_damaged_data_key_without_checksum(is_control):
    with Pool(is_json=False, timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        config = pool.create_client("lab-00")
        remove_checksum(config)
        result = pool.put_value("lab-00:raw/intact", "value", config=config)
        assert result.returncode == 0, f"the intact config gave {describe_result(result)}"
        if not is_control:
            flip_data_key_bit(config)
        if pool.put_value("lab-00:raw/a", "saved value", config=config).returncode != 0 and not is_control:
            return
        result = pool.run_command("get", "lab-00:raw/a")
        assert result.stdout == "saved value", (
            f"expected a refused put, or a value that the intact config decrypts; got {describe_result(result)}"
        )
