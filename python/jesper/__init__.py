"""A client of a Jesper pool. It trusts no node: every result is verified first."""

from jesper._native import VERSION as __version__
from jesper._native import Object, ObjectInfo, ReadInfo, Saved
from jesper.async_client import AsyncClient
from jesper.client import Client
from jesper.errors import (
    ConfigError,
    ConflictError,
    CursorExpiredError,
    ForkError,
    InvalidArgumentError,
    JesperError,
    JobFailedError,
    NotFoundError,
    OutcomeUnknownError,
    PermissionDeniedError,
    PossibleLossError,
    QuotaExceededError,
    UnavailableError,
    VerificationError,
)
from jesper.files import ObjectReader, ObjectWriter
from jesper.jobs import AsyncJob, Job, JobOptions
from jesper.results import (
    Directory,
    Export,
    JobResult,
    JobStatus,
    Namespace,
    Proof,
    Restoration,
    SnapshotInfo,
    TaskFailure,
)
from jesper.verification import verify_export, verify_proof
from jesper.watch import AsyncWatch, Watch

__all__ = [
    "AsyncClient",
    "AsyncJob",
    "AsyncWatch",
    "Client",
    "ConfigError",
    "ConflictError",
    "CursorExpiredError",
    "Directory",
    "Export",
    "ForkError",
    "InvalidArgumentError",
    "JesperError",
    "Job",
    "JobFailedError",
    "JobOptions",
    "JobResult",
    "JobStatus",
    "Namespace",
    "NotFoundError",
    "Object",
    "ObjectInfo",
    "ObjectReader",
    "ObjectWriter",
    "OutcomeUnknownError",
    "PermissionDeniedError",
    "PossibleLossError",
    "Proof",
    "QuotaExceededError",
    "ReadInfo",
    "Restoration",
    "Saved",
    "SnapshotInfo",
    "TaskFailure",
    "UnavailableError",
    "VerificationError",
    "Watch",
    "__version__",
    "verify_export",
    "verify_proof",
]
