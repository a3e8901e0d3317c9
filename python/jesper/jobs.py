"""Batch jobs. The options are the flags of `jesper job submit`, which the native module parses and checks."""

import os
import time
import warnings
from collections.abc import Callable, Iterable, Mapping
from datetime import timedelta
from typing import TypedDict

from jesper import _native
from jesper._event_loop import run_operation
from jesper._session import BaseClient
from jesper._types import FilePath
from jesper.errors import InvalidArgumentError, JobFailedError
from jesper.results import JobResult, JobStatus

ProgressCallback = Callable[[JobStatus], object]


class BaseJob:
    def __init__(self, client: BaseClient, job_id: str, manifest: "_native.Manifest | None" = None) -> None:
        self._client = client
        self.id = job_id
        self._manifest = manifest

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.id!r})"

    @property
    def _jobs(self) -> _native.Jobs:
        return self._client._session.jobs


class JobOptions(TypedDict, total=False):
    """Each key is a flag of `jesper job submit`, with `_` for `-`. A repeatable flag takes one value or several."""

    arguments: Iterable[str | int | float]
    wrap: str
    name: str | None
    array: str | int | range | None
    input: str | Iterable[str] | Mapping[str, str]
    """Addresses, or a mapping from paths in `/input` to addresses."""
    each: str | None
    output_prefix: str | None
    skip_existing: bool
    after: str | BaseJob | Iterable[str | BaseJob] | None
    labs: str | Iterable[str] | None
    cpus: int | None
    scratch: str | int | None
    file: FilePath | Iterable[FilePath]
    environment: FilePath | None
    export: Mapping[str, str | int | float]
    mem: str | int | None
    """MiB, or a text such as `"2G"`. The same holds for `scratch` and `max_output`."""
    time: str | int | timedelta | None
    """Minutes, or a text such as `"1:30:00"` or `"30s"`."""
    max_output: str | int | None
    fuel: int | None
    attempts: int | None
    max_failures: int | None
    verify: str | None
    validator: FilePath | None
    discard_files: bool
    reveal_private_inputs: bool


class Job(BaseJob):
    """A submitted job. It does not need this object or this process to continue."""

    def get_status(self) -> JobStatus:
        return self._jobs.get_status(self.id).wait()

    def wait(self, *, timeout: float | None = None, on_progress: ProgressCallback | None = None) -> JobStatus:
        """Returns once the job has completed, and raises `JobFailedError` if it ends in another way.

        `on_progress` gets the first status, each one with more finished tasks, and the last one. After `timeout`
        seconds the call raises `TimeoutError`, and the job continues. If the submission repeats an exported job, it
        raises `VerificationError` unless all outputs are equal.
        """
        waiter = _Waiter(timeout, on_progress)
        while not waiter.handle_status(status := waiter.create_operation(self).wait()):
            pass
        if self._manifest is not None:
            self._jobs.require_equal_outputs(self.id, self._manifest).wait()
        return status

    def list_results(self, *, partial: bool = False) -> list[JobResult]:
        """Returns the results in index order. Raises if one is missing, suspect or replaced, unless `partial` omits those."""
        return self._jobs.list_results(self.id, partial).wait()

    def download_results(self, directory: FilePath, *, partial: bool = False) -> None:
        """Writes the job's own outputs or files to `directory` and checks their digests, as `job results -o` does."""
        self._jobs.download_results(self.id, directory, partial).wait()

    def read_logs(self) -> dict[int, str]:
        """Returns the last 32 KiB of the log of each finished task that has one, by index."""
        return self._jobs.read_logs(self.id).wait()

    def cancel(self) -> None:
        """Stops the running tasks. Accepted results stay."""
        self._jobs.cancel_job(self.id).wait()

    def delete(self) -> None:
        """Purges the outputs and logs of an ended job. The files under its output prefix stay."""
        self._jobs.delete_job(self.id).wait()


class AsyncJob(BaseJob):
    """The calls of `Job` for asyncio."""

    async def get_status(self) -> JobStatus:
        return await run_operation(self._jobs.get_status(self.id))

    async def wait(self, *, timeout: float | None = None, on_progress: ProgressCallback | None = None) -> JobStatus:
        """See `Job.wait`."""
        waiter = _Waiter(timeout, on_progress)
        while not waiter.handle_status(status := await run_operation(waiter.create_operation(self))):
            pass
        if self._manifest is not None:
            await run_operation(self._jobs.require_equal_outputs(self.id, self._manifest))
        return status

    async def list_results(self, *, partial: bool = False) -> list[JobResult]:
        """See `Job.list_results`."""
        return await run_operation(self._jobs.list_results(self.id, partial))

    async def download_results(self, directory: FilePath, *, partial: bool = False) -> None:
        """See `Job.download_results`."""
        await run_operation(self._jobs.download_results(self.id, directory, partial))

    async def read_logs(self) -> dict[int, str]:
        """See `Job.read_logs`."""
        return await run_operation(self._jobs.read_logs(self.id))

    async def cancel(self) -> None:
        """See `Job.cancel`."""
        await run_operation(self._jobs.cancel_job(self.id))

    async def delete(self) -> None:
        """See `Job.delete`."""
        await run_operation(self._jobs.delete_job(self.id))


class _Waiter:
    """The state of one `wait` call."""

    def __init__(self, timeout: float | None, on_progress: ProgressCallback | None) -> None:
        self._deadline = None if timeout is None else time.monotonic() + timeout
        self._on_progress = on_progress
        self._finished_count: int | None = None

    def create_operation(self, job: BaseJob) -> "_native.Operation[JobStatus]":
        timeout = None if self._deadline is None else self._deadline - time.monotonic()
        return job._jobs.wait_for_progress(job.id, self._finished_count, timeout)

    def handle_status(self, status: JobStatus) -> bool:
        """Returns whether the job has completed."""
        if self._on_progress is not None and (status.has_ended or status.finished_count != self._finished_count):
            self._on_progress(status)
        self._finished_count = status.finished_count
        if status.has_ended and status.state != "completed":
            raise JobFailedError(str(status), status)
        if not status.has_ended and self._deadline is not None and time.monotonic() >= self._deadline:
            raise TimeoutError(f"the timeout has passed: {status}")
        return status.has_ended


def build_arguments(program: FilePath | None, options: JobOptions) -> list[str]:
    """Returns the arguments of `jesper job submit`."""
    if unknown_names := options.keys() - JobOptions.__annotations__.keys():
        raise TypeError(f"submit_job() got an unexpected keyword argument {min(unknown_names)!r}")
    if (program is None) == ("wrap" not in options):
        raise InvalidArgumentError("pass either program or wrap")
    if "labs" in options and options["labs"] is not None:
        options = options | {"labs": ",".join(_list_values(options["labs"]))}
    for option, separator in [("input", ":"), ("export", "=")]:
        if isinstance(mapping := options.get(option), Mapping) and any(separator in name for name in mapping):
            raise InvalidArgumentError(f"a name in {option} contains {separator!r}")
    flags = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        if value is True:
            flags.append(flag)
        elif value is not None and value is not False and name != "arguments":
            flags += [f"{flag}={text}" for text in ([_format_array(value)] if name == "array" else _list_values(value))]
    return [
        *flags,
        "--",
        *([] if program is None else [os.fspath(program)]),
        *_list_values(options.get("arguments", [])),
    ]


def report_submission(
    submission: "tuple[str, list[str], _native.Manifest | None]",
) -> "tuple[str, _native.Manifest | None]":
    """Issues the warnings of a submission, and returns the job's id and its manifest."""
    job_id, messages, manifest = submission
    for message in messages:
        warnings.warn(message, stacklevel=3)
    return job_id, manifest


def _list_values(value: object) -> list[str]:
    if isinstance(value, Mapping):
        return [f"{name}={_format_value(item)}" for name, item in value.items()]
    if isinstance(value, Iterable) and not isinstance(value, str | bytes):
        return [_format_value(item) for item in value]
    return [_format_value(value)]


def _format_value(value: object) -> str:
    if isinstance(value, BaseJob):
        return value.id
    if isinstance(value, timedelta):
        return f"{value // timedelta(milliseconds=1)}ms"
    return os.fsdecode(value) if isinstance(value, os.PathLike | bytes) else str(value)


def _format_array(value: object) -> str:
    if isinstance(value, range) and value:
        return f"{value[0]}-{value[-1]}:{value.step}"
    return ",".join(_list_values(value))
