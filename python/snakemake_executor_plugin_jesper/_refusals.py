"""Refuses what a task cannot run as Snakemake's local executor does."""

import os
from collections.abc import Iterable
from pathlib import Path
from typing import Any

# Snakemake imports its plugins before it evaluates the Snakefile.
INITIAL_VARIABLES = dict(os.environ)
LOCAL_ADVICE = "list the rule under `localrules`"


def select_variables(job: Any, workflow: Any) -> dict[str, str]:
    """Returns the variables that the workflow declares or sets. They can be credentials, so each needs consent."""
    assigned_names = {name for name, value in os.environ.items() if INITIAL_VARIABLES.get(name) != value}
    variables = {name: os.environ[name] for name in sorted({*workflow.envvars, *assigned_names})}
    # Workers read the command, so they already receive a value that it contains.
    consented_names = workflow.remote_execution_settings.envvars
    if names := [name for name in variables if name not in consented_names and variables[name] not in job.shellcmd]:
        raise ValueError(
            f"the workflow declares or sets the variables {', '.join(names)}; pass `--envvars {' '.join(names)}` "
            f"to send their values to other labs' workers, or {LOCAL_ADVICE}"
        )
    return variables


def check_job(job: Any, workflow: Any) -> None:
    if workflow.remote_execution_settings.immediate_submit:
        raise ValueError("--immediate-submit is not supported, because this process transfers each rule's files")
    if job.is_group() or job.group is not None:
        raise ValueError("a task cannot run a `group`, `pipe` or `service`; use `localrules` and no `group`")
    if not job.is_shell:
        raise ValueError(f"{job.name} is not a `shell` rule; list it under `localrules`, or use `shell`")
    methods = {method.name for method in workflow.deployment_settings.deployment_method}
    features = {
        "`benchmark`": job.benchmark is not None,
        f"`shadow: {job.rule.shadow_depth!r}`": job.rule.shadow_depth not in (None, "copy-minimal"),
        "`update` with `shadow`": job.is_shadow and any(path.flags.get("update") for path in job.output),
        "`cache` with --cache": workflow.workflow_settings.cache is not None
        and job.rule.cache
        and job.rule.cache.output,
        "the deployment of `conda`": "CONDA" in methods and job.conda_env_spec,
        "the deployment of `container`": "APPTAINER" in methods and job.container_img_url,
        "the deployment of `envmodules`": "ENV_MODULES" in methods and job.env_modules,
        "a rule without `output` or `log`": not job.output and not job.log,
    }
    for description, is_used in features.items():
        if is_used:
            raise ValueError(f"the executor jesper does not support {description}; {LOCAL_ADVICE}")
    convert_paths([*job.input, *job.output, *job.log])
    select_variables(job, workflow)


def convert_paths(names: Iterable[str]) -> list[Path]:
    paths = [Path(name) for name in names]
    for path in paths:
        if not is_inside_working_directory(path):
            raise ValueError(
                f"{path} is outside the working directory, so a task cannot use it; add a link to it there"
            )
    return paths


def is_inside_working_directory(path: Path) -> bool:
    return not path.is_absolute() and ".." not in path.parts
