"""With `--json`, each command must print `key_hex` for a key that is not UTF-8.

`--control` checks only `ls`.
"""

import json
import os

from regressions.harness.pool import Pool


def check_rows(pool, is_control):
    path = pool.root / os.fsdecode(b"caf\xe9.csv")
    path.write_text("12.5")
    pool.run_checked("namespace", "create", "raw")
    prefix, failures = "lab-00:raw/run/", []
    for arguments in [
        ("put", path, prefix),
        ("ls", prefix),
        ("rm", "-rn", prefix),
        ("rm", "-r", prefix),
        ("restore", "-r", prefix),
    ]:
        row = json.loads(pool.run_checked(*arguments).stdout)
        if "key_hex" not in row and (arguments[0] == "ls" or not is_control):
            failures.append(f"{arguments[0]}: expected key_hex; got only the key {row['key']!a}")
    return failures


def test_write_json_omits_key_hex(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_rows(pool, is_control)
    assert not violation, violation
