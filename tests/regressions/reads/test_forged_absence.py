"""Nobody signs the claim type or `min_version` of a proof file, so no edit of them may hide a live key."""

import struct

import jesper

from regressions.harness.pool import Pool
from regressions.harness.support import require

ADDRESS = "lab-00:raw/result"
# The magic string, the format version, the pool id and the length of the empty `membership_updates`.
CLAIM_TAG_OFFSET = len(b"jesper-proof") + 1 + 32 + 4
RECORD_TAG, VERSION_TAG = 0, 5


def edit_claim(proof, tag, min_version):
    require(proof[CLAIM_TAG_OFFSET] == RECORD_TAG and proof[-1] == 0, "the proof file has an unknown layout")
    tagged = proof[:CLAIM_TAG_OFFSET] + bytes([tag]) + proof[CLAIM_TAG_OFFSET + 1 : -1]
    return tagged + struct.pack("<BQ", 1, min_version)


def test_python_verifier_accepts_forged_absence(is_control):
    with Pool() as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared")
        pool.save_value(ADDRESS, "p=0.51")
        path = pool.root / "result.proof"
        pool.run_checked("get", ADDRESS, "--proof", path, lab="lab-01")
        original = path.read_bytes()
        for tag in (RECORD_TAG, VERSION_TAG):
            for min_version in [1] if is_control else [0, 1, 2, 2**64 - 1]:
                path.write_bytes(edit_claim(original, tag, min_version))
                try:
                    versions = [
                        info.version for info in jesper.verify_proof(path, pool.directory / "pool.toml").objects
                    ]
                except jesper.VerificationError:
                    versions = None
                is_version_zero = (tag, min_version) == (VERSION_TAG, 0)
                assert versions == (None if is_version_zero else [1]), (tag, min_version)
                assert pool.run_command("verify", path).returncode == (6 if is_version_zero else 0)
