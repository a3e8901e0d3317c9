"""The `--jesper-*` options of Snakemake."""

from dataclasses import dataclass, field
from typing import Optional

from snakemake_interface_executor_plugins.settings import ExecutorSettingsBase


# Snakemake derives each option's parser from `Optional`.
# ruff: noqa: UP045
@dataclass
class ExecutorSettings(ExecutorSettingsBase):  # type: ignore[misc]
    prefix: Optional[str] = field(
        default=None,
        metadata={"help": "Address under which inputs and outputs are stored, such as lab-00:work/", "required": True},
    )
    config: Optional[str] = field(default=None, metadata={"help": "Client config [default: $JESPER_CONFIG]"})
    environment: Optional[str] = field(
        default=None, metadata={"help": "Virtualenv, conda environment, directory or archive that tasks get as /env"}
    )
    verify: Optional[str] = field(
        default=None, metadata={"help": "Results to run again in another lab: all or none [default: all]"}
    )
    labs: Optional[str] = field(
        default=None, metadata={"help": "Comma-separated labs that alone run tasks, and may read private inputs"}
    )
    reveal_private_inputs: bool = field(
        default=False, metadata={"help": "Consent that any lab's workers read the files under a private prefix"}
    )
