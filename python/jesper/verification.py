"""Offline verification, which needs only the pool config."""

from jesper import _native
from jesper._types import BytesLike, FilePath
from jesper.results import Export, Proof


def verify_proof(path: FilePath, pool: FilePath, *, value: BytesLike | None = None) -> Proof:
    """Verifies a file from `proof=` or `receipt=` against the pool config `pool`, and that it proves `value`."""
    return _native.verify_proof(path, pool, value)


def verify_export(path: FilePath, pool: FilePath, *, root: str | None = None) -> Export:
    """Verifies every value of a snapshot export against the pool config `pool`, and that it has the cited `root`."""
    return _native.verify_export(path, pool, root)
