"""Wraps the page of a history proof in a Range claim. --control wraps the page of a `get` proof instead."""

import json
import os
import struct

from regressions.harness.pool import Pool
from regressions.harness.support import HarnessError

RECORD_TAG, RANGE_TAG = 0, 1


def encode_bytes(data):
    return struct.pack("<I", len(data)) + data


def check_range_claim(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", lab=None, is_json=False) as pool:
        pool.start_all()
        owner, reader = pool.get_config(), pool.get_config("lab-01")
        pool.run_checked("namespace", "create", "raw", "--shared", config=owner)
        for value in ["1", "2", "3"]:
            pool.run_checked("put", "-", "lab-00:raw/retracted", config=owner, input_text=value)
        pool.run_checked("rm", "--purge", "lab-00:raw/retracted", config=owner)

        record_path, listing_path, claim_path = (
            pool.root / name for name in ["record.proof", "ls.proof", "claim.proof"]
        )
        pool.run_command(
            "get" if is_control else "history", "lab-00:raw/retracted", "--proof", record_path, config=reader
        )
        pool.run_checked("ls", "lab-00:raw/", "--proof", listing_path, config=reader)
        record_file, listing_file = record_path.read_bytes(), listing_path.read_bytes()
        # The files first differ at the tag of their claim.
        offset = len(os.path.commonprefix([record_file, listing_file]))
        if (record_file[offset], listing_file[offset]) != (RECORD_TAG, RANGE_TAG):
            raise HarnessError(f"no claim tag at offset {offset}")
        key = b"raw\0retracted"
        key_range = encode_bytes(key) + b"\1" + encode_bytes(key + b"\0")
        claim = bytes([RANGE_TAG]) + key_range + b"\0" + struct.pack("<I", 1) + record_file[offset + 1 :]
        claim_path.write_bytes(record_file[:offset] + claim)

        arguments = ["verify", claim_path, "--pool", pool.directory / "pool.toml"]
        result = pool.run_command("--json", *arguments)
        print(pool.run_command(*arguments).stdout.strip() or result.stderr.strip())
        if result.returncode == 0 and (statement := json.loads(result.stdout))["record_count"] != 0:
            return (
                "expected a rejection, or 0 live records for a purged key; "
                f"got a valid range with record_count {statement['record_count']} and keys {statement['keys']}"
            )
    return None


def test_history_passes_as_range(is_control):
    violation = check_range_claim(is_control)
    assert not violation, violation
