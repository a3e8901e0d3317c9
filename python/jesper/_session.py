"""What both clients share: one native session per process, and the check of batch results."""

import os
from pathlib import Path
from typing import Any, Self

from jesper import _native
from jesper._types import FilePath
from jesper.errors import ConfigError, InvalidArgumentError, JesperError

os.register_at_fork(before=_native.pause_runtime, after_in_parent=_native.resume_runtime)


class BaseClient:
    def __init__(self, config: FilePath | None = None, *, timeout: float | None = None) -> None:
        """Reads the client config at `config` or `$JESPER_CONFIG`. Connections open on first use.

        `timeout` is in seconds, and applies to each write, chunk and page.
        """
        config = os.environ.get("JESPER_CONFIG") if config is None else config
        if not config:
            raise InvalidArgumentError(
                "no client config: pass config or set JESPER_CONFIG "
                "(`jesper dev up --dir D` writes D/lab-00/client.toml)"
            )
        self._config_path = resolve_config_path(config)
        self._timeout = timeout
        self._is_closed = False
        self._sessions = {_native.get_fork_depth(): self._create_session()}

    @property
    def lab(self) -> str:
        """The lab that owns what this client writes."""
        return self._session.lab

    def __getstate__(self) -> dict[str, Any]:
        """A pickle holds the path of the config, and no key."""
        return self.__dict__ | {"_sessions": {}}

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self._config_path!r})"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._close_session()

    @property
    def _session(self) -> _native.Session:
        fork_depth = _native.get_fork_depth()
        return self._sessions.get(fork_depth) or self._sessions.setdefault(fork_depth, self._create_session())

    def _create_session(self) -> _native.Session:
        if self._is_closed:
            raise InvalidArgumentError("the client is closed")
        return _native.connect(self._config_path, self._timeout).wait()

    def _close_session(self) -> None:
        self._is_closed = True
        self._sessions.clear()


def resolve_config_path(config: FilePath) -> str:
    """Returns the absolute path. Only a relative `config` needs the working directory, which may have been deleted."""
    try:
        return str(Path(config).absolute())
    except OSError as error:
        raise ConfigError(f"cannot resolve the relative config path {str(config)!r}: {error}") from error


def check_batch(batch: tuple[list[Any], int | None], return_exceptions: bool) -> list[Any]:
    """Returns the results of a finished batch, or raises its first failure with all results attached."""
    results, failure_index = batch
    if failure_index is None or return_exceptions:
        return results
    error: JesperError = results[failure_index]
    error.results = results
    error.add_note(f"in item {failure_index} of the batch; `results` has the result of each item")
    raise error
