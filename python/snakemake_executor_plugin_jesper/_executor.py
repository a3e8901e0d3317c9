"""Submits Snakemake's jobs, and reports their ends."""

import math
import os
import tempfile
import time
import uuid
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from snakemake_interface_common.exceptions import WorkflowError
from snakemake_interface_executor_plugins.executors.base import SubmittedJobInfo
from snakemake_interface_executor_plugins.executors.remote import RemoteExecutor

import jesper
from snakemake_executor_plugin_jesper._inputs import InputTree
from snakemake_executor_plugin_jesper._outputs import install_outputs, write_logs
from snakemake_executor_plugin_jesper._refusals import check_job, convert_paths, select_variables
from snakemake_executor_plugin_jesper._script import build_script
from snakemake_executor_plugin_jesper._transfer import FileTransfer

STATUS_INTERVAL_SECONDS = 0.5
QUEUED_NOTICE_SECONDS = 30
DEFAULT_MEMORY_MIB = 512
MAX_IN_MEMORY_INPUT_MIB = 16


class Executor(RemoteExecutor):  # type: ignore[misc]
    def __post_init__(self) -> None:
        self._prefix = self.executor_settings.prefix.rstrip("/") + "/"
        self.next_seconds_between_status_checks = STATUS_INTERVAL_SECONDS
        try:
            self._client = jesper.Client(self.executor_settings.config)
        except jesper.JesperError as error:
            raise WorkflowError(str(error)) from error
        self._transfer = FileTransfer(self._client, self._prefix)
        self._umask = os.umask(0o077)
        os.umask(self._umask)
        for job in self.dag.needrun_jobs():
            if not job.is_local:
                try:
                    check_job(job, self.workflow)
                    # Inputs that other rules write are checked at the submission.
                    generated_paths = {path for paths in self.dag.dependencies[job].values() for path in paths}
                    InputTree(convert_paths(p for p in job.input if p not in generated_paths and os.path.exists(p)))
                except (OSError, ValueError) as error:
                    raise WorkflowError(f"Error in rule {job.name}: {error}") from error

    def run_job(self, job: Any) -> None:
        for member in job if job.is_group() else [job]:
            self._prepare_outputs(member)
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

    def _prepare_outputs(self, job: Any) -> None:
        """As `job.prepare()`, without a shadow directory. After a failure, Snakemake deletes an output without a backup."""
        self.workflow.async_run(job.check_protected_output())
        for path in list_updated_outputs(job):
            self.workflow.persistence.backup_output(Path(path))
        self.workflow.async_run(job.remove_existing_output())

    def _submit_job(self, job: Any) -> jesper.Job:
        check_job(job, self.workflow)
        if job.conda_env_spec or job.container_img_url or job.env_modules:
            self.logger.warning(f"the software of rule {job.name} is not deployed; pass --jesper-environment")
        tree = InputTree(convert_paths([*job.input, *list_updated_outputs(job)]))
        digests = self._transfer.upload_inputs(tree.files)
        variables = select_variables(job, self.workflow)
        script = build_script(job, tree, digests, variables, self._umask, self.workflow.execution_settings.latency_wait)
        settings = self.executor_settings
        options = jesper.JobOptions(
            name=job.name,
            input={digest: self._transfer.get_address(digest) for digest in digests.values()},
            environment=settings.environment,
            verify=settings.verify,
            labs=settings.labs,
            reveal_private_inputs=settings.reveal_private_inputs,
            cpus=job.threads or 1,
            mem=job.resources.get("mem_mb"),
            time=job.resources.get("runtime"),
            scratch=compute_scratch_mib(job, tree),
            discard_files=True,
        )
        # Snakemake has decided that the rule must run. A new prefix gives a new job, whose files no other job replaces.
        options["output_prefix"] = f"{self._prefix}outputs/{job.name}/{uuid.uuid4().hex}/"
        # Unlike `wrap`, a program is not limited to the length of one argument.
        with tempfile.TemporaryDirectory() as directory:
            program = Path(directory, "rule.sh")
            program.write_bytes(os.fsencode(script))
            return self._client.submit_job(program, **options)

    def _collect_outputs(self, info: SubmittedJobInfo) -> bool:
        """Returns whether the job has completed and its outputs are downloaded. Raises if it has failed."""
        submitted: jesper.Job = info.aux["job"]
        if not (status := submitted.get_status()).has_ended:
            if status.state == "queued" and status.waiting_reason and time.monotonic() > info.aux["notice_time"]:
                info.aux["notice_time"] = math.inf
                self.logger.warning(str(status))
            return False
        logs = convert_paths(info.job.log)
        task_log = submitted.read_logs().get(0, "") if logs else ""
        if status.state != "completed":
            for path in logs:
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_text(task_log, encoding="utf-8")
        submitted.wait()
        outputs = convert_paths(info.job.output) + logs
        with tempfile.TemporaryDirectory(dir=self.tmpdir) as directory:
            task_directory = self._transfer.download_outputs(submitted, outputs, Path(directory))
            install_outputs(task_directory, outputs, convert_paths(info.job.input), self._umask)
        if logs:
            write_logs(task_log, logs)
        return True


def list_updated_outputs(job: Any) -> list[str]:
    return [path for path in job.output if path.flags.get("update") and os.path.exists(path)]


def compute_scratch_mib(job: Any, tree: InputTree) -> int | None:
    """Adds the copies of the inputs to the space that the rule has for its own files."""
    input_mib = math.ceil(sum(status.st_size + 4096 for status in tree.files.values()) / 2**20)
    if scratch_mib := job.resources.get("scratch_mb"):
        return int(scratch_mib) + input_mib
    if input_mib <= MAX_IN_MEMORY_INPUT_MIB:
        return None
    # Without --scratch, /tmp and /output each hold --mem.
    return 2 * int(job.resources.get("mem_mb") or DEFAULT_MEMORY_MIB) + input_mib
