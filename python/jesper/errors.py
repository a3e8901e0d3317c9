"""The exceptions, typed by blame.

Only `NotFoundError` is an `OSError`, because libraries such as fsspec treat any `OSError` as a missing file.
"""

from typing import TYPE_CHECKING, Any, Literal, NoReturn

if TYPE_CHECKING:
    from jesper.results import JobStatus

MissingState = Literal["absent", "deleted", "purged", "trimmed", "no_namespace", "no_snapshot"]


class JesperError(Exception):
    """The base class. If a batch call raised the error, `results` has one result or exception per item."""

    results: list[Any] | None = None


class NotFoundError(JesperError, FileNotFoundError):
    """A proof shows that there is no value. `version` is the deleted, purged or trimmed one, and otherwise 0.

    With `is_stale`, the proof is from one replica, which can lack a saved write.
    """

    def __init__(self, message: str, state: MissingState = "absent", version: int = 0, is_stale: bool = False) -> None:
        super().__init__(message)
        self.state = state
        self.is_stale = is_stale
        self.version = version

    @property
    def value(self) -> NoReturn:
        """Raises this error, which `get_many` returns instead of an `Object`."""
        raise self


class ConflictError(JesperError):
    """The call's condition failed, and it never takes effect. `version` is the key's current one, if it has a key."""

    def __init__(self, message: str, version: int | None = None) -> None:
        super().__init__(message)
        self.version = version


class UnavailableError(JesperError):
    """Too few members answered before the timeout, or a value was replaced and removed while it was read.

    This says nothing about whether a key exists.
    """


class OutcomeUnknownError(UnavailableError):
    """The write is not known to be saved, but it may have taken effect or may still do so."""


class PossibleLossError(UnavailableError):
    """The key range may have lost saved writes, and its owner has not yet run `jesper accept-loss`."""


class CursorExpiredError(JesperError):
    """The history no longer extends the cursor of a watch. Only a watch without that cursor can continue."""


class VerificationError(JesperError):
    """An answer or a file failed verification. A write may still take effect."""


class ForkError(JesperError):
    """The owner signed two histories of the shard. A write may still take effect."""


class QuotaExceededError(JesperError):
    """The write exceeds the lab's quota."""


class PermissionDeniedError(JesperError):
    """The client config lacks the permission or the data key for this call."""


class InvalidArgumentError(JesperError, ValueError):
    """An argument is malformed or out of range."""


class ConfigError(JesperError):
    """The client config, the pool config or the state directory is unusable."""


class JobFailedError(JesperError):
    """The job has failed, or was cancelled or deleted. `status` has the first failed task's cause and log."""

    def __init__(self, message: str, status: "JobStatus | None" = None) -> None:
        super().__init__(message)
        self.status = status
