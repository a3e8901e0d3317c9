"""`snakemake --executor jesper`: runs the command of each `shell` rule as a job on other labs' nodes.

Tasks have no network and no shared file system. So the plugin uploads a job's inputs and downloads its outputs.
"""

from snakemake_interface_executor_plugins.settings import CommonSettings

from snakemake_executor_plugin_jesper._executor import Executor
from snakemake_executor_plugin_jesper._settings import ExecutorSettings

__all__ = ["Executor", "ExecutorSettings", "common_settings"]

# Snakemake finds every output in its working directory, as with a shared file system.
common_settings = CommonSettings(non_local_exec=True, implies_no_shared_fs=False, job_deploy_sources=False)
