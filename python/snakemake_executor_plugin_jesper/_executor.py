"""Submits Snakemake's jobs, and reports their ends."""

import hashlib
import math
import shlex
import time
from collections.abc import AsyncIterator, Iterable
from pathlib import Path
from typing import Any

from snakemake_interface_common.exceptions import WorkflowError
from snakemake_interface_executor_plugins.executors.base import SubmittedJobInfo
from snakemake_interface_executor_plugins.executors.remote import RemoteExecutor

import jesper
from snakemake_executor_plugin_jesper._transfer import FileTransfer

STATUS_INTERVAL_SECONDS = 0.5
QUEUED_NOTICE_SECONDS = 30
# The command sees its inputs at their relative paths. Only declared outputs are saved, so temporary files and logs
# with timestamps do not fail the verification.
TASK_SCRIPT = """\
mkdir /tmp/work && cd /tmp/work || exit
[ ! -d /input ] || cp -RsT /input . || exit
mkdir -p -- {directories} || exit
bash -euo pipefail -c {command}
status=$?
for path in {logs}; do [ ! -f "$path" ] || cat -- "$path"; done
[ $status = 0 ] || exit $status
for path in {outputs}; do [ ! -e "$path" ] || cp -RL --parents -- "$path" /output || exit; done
"""


class Executor(RemoteExecutor):  # type: ignore[misc]
    def __post_init__(self) -> None:
        self._prefix = self.executor_settings.prefix.rstrip("/") + "/"
        self.next_seconds_between_status_checks = STATUS_INTERVAL_SECONDS
        try:
            self._client = jesper.Client(self.executor_settings.config)
        except jesper.JesperError as error:
            raise WorkflowError(str(error)) from error
        self._transfer = FileTransfer(self._client, self._prefix)

    def run_job(self, job: Any) -> None:
        try:
            submitted = self._submit_job(job)
        except (jesper.JesperError, OSError, ValueError) as error:
            self.report_job_error(SubmittedJobInfo(job), msg=f"{error}\n")
        else:
            state = {"job": submitted, "notice_time": time.monotonic() + QUEUED_NOTICE_SECONDS}
            self.report_job_submission(SubmittedJobInfo(job, external_jobid=submitted.id, aux=state))

    async def check_active_jobs(self, active_jobs: list[SubmittedJobInfo]) -> AsyncIterator[SubmittedJobInfo]:
        for info in active_jobs:
            try:
                has_completed = self._collect_outputs(info)
            except jesper.UnavailableError as error:
                self.logger.warning(f"cannot read job {info.external_jobid}, and will retry: {error}")
                has_completed = False
            except (jesper.JesperError, OSError, ValueError) as error:
                self.report_job_error(info, msg=f"{error}\n")
                continue
            if has_completed:
                self.report_job_success(info)
            else:
                yield info

    def cancel_jobs(self, active_jobs: list[SubmittedJobInfo]) -> None:
        for info in active_jobs:
            try:
                info.aux["job"].cancel()
            except jesper.JesperError as error:
                self.logger.warning(f"cannot cancel job {info.external_jobid}: {error}")

    def _submit_job(self, job: Any) -> jesper.Job:
        if job.is_group() or not job.is_shell:
            raise ValueError(f"{job.name} is not a single `shell` rule; list it under `localrules`, or use `shell`")
        if job.conda_env_spec or job.container_img_url or job.env_modules:
            self.logger.warning(f"the software of rule {job.name} is not deployed; pass --jesper-environment")
        outputs, logs = convert_paths(job.output), convert_paths(job.log)
        script = TASK_SCRIPT.format(
            directories=quote_paths(sorted({Path(), *(path.parent for path in outputs + logs)})),
            command=shlex.quote(job.shellcmd),
            logs=quote_paths(logs),
            outputs=quote_paths(outputs),
        )
        settings = self.executor_settings
        options = jesper.JobOptions(
            wrap=script,
            name=job.name,
            input=self._transfer.upload_inputs(convert_paths(job.input)),
            environment=settings.environment,
            verify=settings.verify,
            labs=settings.labs,
            reveal_private_inputs=settings.reveal_private_inputs,
            cpus=job.threads or 1,
            mem=job.resources.get("mem_mb"),
            time=job.resources.get("runtime"),
            scratch=job.resources.get("scratch_mb"),
            discard_files=True,
        )
        digest = hashlib.sha256(repr(options).encode()).hexdigest()
        options["output_prefix"] = f"{self._prefix}outputs/{job.name}/{digest}/"
        return self._client.submit_job(**options)

    def _collect_outputs(self, info: SubmittedJobInfo) -> bool:
        """Returns whether the job has completed and its outputs are downloaded. Raises if it has failed."""
        submitted: jesper.Job = info.aux["job"]
        if not (status := submitted.get_status()).has_ended:
            if status.state == "queued" and status.waiting_reason and time.monotonic() > info.aux["notice_time"]:
                info.aux["notice_time"] = math.inf
                self.logger.warning(str(status))
            return False
        for path in convert_paths(info.job.log):
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(submitted.read_logs().get(0, ""), encoding="utf-8")
        submitted.wait()
        self._transfer.download_outputs(submitted.list_results()[0].files, convert_paths(info.job.output))
        for output in info.job.output:
            if output.is_directory:
                Path(output).mkdir(parents=True, exist_ok=True)
        return True


def convert_paths(names: Iterable[str]) -> list[Path]:
    paths = [Path(name) for name in names]
    for path in paths:
        if path.is_absolute() or ".." in path.parts:
            raise ValueError(
                f"{path} is outside the working directory, so a task cannot use it; add a link to it there"
            )
    return paths


def quote_paths(paths: Iterable[Path]) -> str:
    return shlex.join(map(str, paths))
