"""Verifies padded proof files with 1 GiB of memory. --control leaves out the padding, and truncates each file."""

import os
import resource
import struct
import tomllib

from regressions.harness.pool import COMMAND_TIMEOUT_SECONDS, Pool

FILE_BYTES, MEMORY_LIMIT_BYTES = 64 << 20, 1 << 30
# `MembershipUpdate::Certificate`, no signature, `Decision::Activate(5)`.
UNSIGNED_CERTIFICATE = struct.pack("<BIBH", 0, 0, 5, 5)
# `ProofClaim::Extension` with an empty kind and an empty payload.
EMPTY_CLAIM = struct.pack("<BII", 4, 0, 0)


def limit_memory():
    resource.setrlimit(resource.RLIMIT_DATA, (MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES))


def test_padded_proof_file_aborts_verifier(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", lab=None, is_json=False) as pool:
        pool_config, path = pool.directory / "pool.toml", pool.root / "padded.proof"
        header = b"jesper-proof\x05" + bytes.fromhex(tomllib.loads(pool_config.read_text())["id"])
        count = 1 if is_control else FILE_BYTES // len(UNSIGNED_CERTIFICATE)
        certificates = header + struct.pack("<I", count) + UNSIGNED_CERTIFICATE * count
        export = b"jesper-snapshot\x05" + struct.pack("<I", len(certificates)) + certificates
        complete_file = header + struct.pack("<I", 0) + EMPTY_CLAIM
        for name, contents, size in [
            ("certificates", certificates, len(certificates)),
            ("export", export, len(export)),
            ("trailing zeros", complete_file, len(complete_file) - 1 if is_control else 8 << 30),
        ]:
            path.write_bytes(contents)
            os.truncate(path, size)
            process = pool.start_command("verify", path, "--pool", pool_config, preexec_fn=limit_memory)
            _, error_output = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
            assert process.returncode == 6, (name, error_output)
            assert b"truncated or corrupt" in error_output, (name, error_output)
