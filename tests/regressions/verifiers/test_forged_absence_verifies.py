"""Edits proofs of an unused namespace, so that their queries have `/` instead of the zero byte after `raw`.

--control edits them to the real tree keys, which `jesper verify` must reject.
"""

import json
import struct

from regressions.harness.pool import Pool
from regressions.harness.support import HarnessError


def encode_range(start, end):
    return struct.pack("<I", len(start)) + start + b"\1" + struct.pack("<I", len(end)) + end


def encode_point(key):
    return encode_range(key, key + b"\0")


def encode_prefix(prefix):
    return encode_range(prefix, prefix[:-1] + bytes([prefix[-1] + 1]))


def check_forged_absence(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", lab=None, is_json=False) as pool:
        pool.start_all()
        owner, reader, path = pool.get_config(), pool.get_config("lab-01"), pool.root / "claim.proof"
        pool.run_checked("namespace", "create", "raw", "--shared", config=owner)
        for name in ["trial/a.csv", "trial/b.csv"]:
            pool.run_checked("put", "-", f"lab-00:raw/{name}", config=owner, input_text="12.5")

        namespace_prefix = b"raw\0" if is_control else b"raw/"
        violations = []
        for command, name, encode_query in [("get", "trial/a.csv", encode_point), ("ls", "trial/", encode_prefix)]:
            pool.run_command(command, f"lab-00:raw-/{name}", "--proof", path, config=reader)
            original_query = encode_query(b"raw-\0" + name.encode())
            if original_query not in path.read_bytes():
                raise HarnessError(f"the proof of {command} lacks its query")
            path.write_bytes(path.read_bytes().replace(original_query, encode_query(namespace_prefix + name.encode())))

            arguments = ["verify", path, "--pool", pool.directory / "pool.toml"]
            result, text_result = pool.run_command("--json", *arguments), pool.run_command(*arguments)
            print(text_result.stdout.strip() or text_result.stderr.strip(), result.stdout.strip(), sep="\n")
            statement = json.loads(result.stdout) if result.returncode == 0 else {}
            claims_absence = (statement.get("kind"), statement.get("address")) == ("absence", f"lab-00:raw/{name}")
            claims_empty_range = (statement.get("start"), statement.get("record_count")) == (f"raw/{name}", 0)
            if claims_absence or claims_empty_range:
                violations.append(text_result.stdout.splitlines()[0])
        if violations:
            return f"expected a rejection, because raw/trial/a.csv and raw/trial/b.csv are live at that commit; got {violations}"
    return None


def test_forged_absence_verifies(is_control):
    violation = check_forged_absence(is_control)
    assert not violation, violation
