"""Makes the ranges of one `cat_ranges`, and zarr's reads of a shard's index and chunks, read one version of a value."""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar

from jesper._callers import get_package, iterate_frames
from jesper.errors import JesperError, NotFoundError
from jesper.filesystem._paths import PathParts


class RangeVersions:
    """The versions from which one read has taken ranges. The version of a missing value is None."""

    def __init__(self) -> None:
        self._versions_by_path: dict[PathParts, object] = {}

    def require_same_version(self, parts: PathParts, version: object) -> None:
        if self._versions_by_path.setdefault(parts, version) != version:
            raise JesperError(
                f"{parts.address!r} has changed between two ranges of one read; repeat it, or read a snapshot"
            )

    @contextlib.contextmanager
    def convert_deletion(self, parts: PathParts) -> Iterator[None]:
        """zarr would return fill values for the remaining chunks of a deleted shard."""
        try:
            yield
        except NotFoundError:
            self.require_same_version(parts, None)
            raise


_grouped_versions: ContextVar[RangeVersions | None] = ContextVar("grouped_versions", default=None)
_shard_versions: ContextVar[RangeVersions | None] = ContextVar("shard_versions", default=None)


@contextlib.contextmanager
def group_ranges() -> Iterator[None]:
    token = _grouped_versions.set(RangeVersions())
    try:
        yield
    finally:
        _grouped_versions.reset(token)


def get_range_versions(start: int | None, end: int | None) -> RangeVersions:
    """Returns the versions of the read to which this call of `_cat_file` belongs."""
    if (versions := _grouped_versions.get()) is None and (start, end) != (None, None):
        names = [frame.f_code.co_name for frame in iterate_frames() if get_package(frame) == "zarr"]
        # zarr reads the chunks after the index, in the same task or in tasks that inherit its context.
        if any(name.startswith("_load_shard_index") for name in names):
            _shard_versions.set(RangeVersions())
        versions = _shard_versions.get() if names else None
    return versions or RangeVersions()
