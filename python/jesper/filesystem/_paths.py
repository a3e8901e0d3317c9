"""The parts of a path, and the entries that describe one."""

from glob import has_magic
from typing import Any, NamedTuple

from jesper._native import ObjectInfo
from jesper.errors import InvalidArgumentError

Entry = dict[str, Any]
Paths = str | list[str]


class PathParts(NamedTuple):
    owner: str
    namespace: str
    key: str
    snapshot: str | None

    @property
    def address(self) -> str:
        """It lacks the snapshot, which the client takes as an argument."""
        return f"{self.owner}:{self.namespace}/{self.key}"

    @property
    def key_prefix(self) -> str:
        return self.key and self.key + "/"

    @property
    def prefix_address(self) -> str:
        return f"{self.owner}:{self.namespace}/{self.key_prefix}"


def parse_path(path: str, default_snapshot: str | None) -> PathParts:
    """`path` has no protocol. `default_snapshot` is the storage option `snapshot`."""
    first_segment, _, key = path.lstrip("/").partition("/")
    owner, _, namespace = first_segment.partition(":")
    if not namespace:
        namespace, _, key = key.partition("/")
    if "@" not in namespace:
        return PathParts(owner, namespace, key, default_snapshot)
    namespace, _, snapshot = namespace.partition("@")
    if not (namespace and snapshot) or has_magic(owner + namespace + snapshot):
        raise InvalidArgumentError(f"{path!r} must start with OWNER:NAMESPACE@SNAPSHOT, without a pattern character")
    if default_snapshot not in (None, snapshot):
        raise InvalidArgumentError(f"{path!r} names another snapshot than the option snapshot={default_snapshot!r}")
    return PathParts(owner, namespace, key, snapshot)


def describe_file(name: str, info: ObjectInfo) -> Entry:
    return {
        "name": name,
        "type": "file",
        "size": info.size,
        "version": info.version,
        "mtime": info.modified.timestamp(),
    }


def describe_directory(name: str) -> Entry:
    return {"name": name, "type": "directory", "size": 0}
