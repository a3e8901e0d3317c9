"""Builds the shell script of a task: it copies the inputs, runs the rule's command, and returns the declared files."""

import copy
import shlex
import stat
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from snakemake.shell import MAX_ARG_LEN, shell

from snakemake_executor_plugin_jesper._inputs import InputTree
from snakemake_executor_plugin_jesper._refusals import convert_paths

WORK_DIRECTORY = "/tmp/work"
METADATA_FILE = ".jesper-metadata"
"""The type, mode, path and link target of each returned entry that is not a regular file with the default mode."""
LOG_MARKER = "jesper-logs:"
"""Starts the line of the task's log that holds each `log` file, compressed. Logs that do not fit are saved as files."""
MAX_ENCODED_LOG_BYTES = 30_000
THREAD_VARIABLES = [f"{library}_NUM_THREADS" for library in ["OMP", "GOTO", "OPENBLAS", "MKL", "NUMEXPR"]]
JOB_VARIABLES = {"input", "output", "params", "wildcards", "threads", "resources", "log", "jobid", "rule"}

# Only declared files are saved, so temporary files and short logs with timestamps do not fail the verification.
TASK_SCRIPT = """\
#!/bin/sh
set -e
umask {umask:03o}
mkdir {work_directory}
cd {work_directory}
{staging}
count_processes() {{ set -- /proc/[0-9]*; process_count=$#; }}
count_processes
initial_process_count=$process_count
status=0
({command}) || status=$?
if [ $status != 0 ]; then
    for path in {logs}; do [ ! -f "$path" ] || cat "$path"; done
    exit $status
fi

# Waits until the background processes have ended, or have had no file open for writing during --latency-wait.
poll_count=0
while count_processes; [ $process_count -gt $initial_process_count ] && [ $poll_count -lt {max_poll_count} ]; do
    poll_count=$((poll_count + 1))
    [ -z "$(find /proc/[0-9]*/fd -lname '{work_directory}/*' -perm -u+w 2>/dev/null)" ] || poll_count=0
    sleep 0.1
done

save_path() {{
    [ -e "$1" ] || [ -L "$1" ] || return 0
    find "$1" -type f -exec cp --parents -t /output {{}} +
    find "$1" \\( ! -type f -o ! -perm {file_mode:03o} \\) -printf '%y\\0%m\\0%p\\0%l\\0' >> /output/{metadata_file}
}}
for path in {outputs}; do save_path "$path"; done
encoded_logs=
for path in {logs}; do
    if [ -f "$path" ] && [ ! -L "$path" ]; then
        encoded_log=$(gzip < "$path" | base64 -w0 | head -c {max_encoded_log_bytes})
        if [ -n "$encoded_log" ] && [ $((${{#encoded_logs}} + ${{#encoded_log}})) -lt {max_encoded_log_bytes} ]; then
            encoded_logs=$encoded_logs$encoded_log,
            continue
        fi
    fi
    save_path "$path"
    encoded_logs=$encoded_logs,
done
[ -s /output/{metadata_file} ] || rm -f /output/{metadata_file}
[ -z "$encoded_logs" ] || printf '\\n{log_marker}%s\\n' "$encoded_logs"
"""


def build_script(
    job: Any, tree: InputTree, digests: dict[Path, str], variables: dict[str, str], umask: int, latency_wait: int
) -> str:
    """`digests` has the name in /input of each file of `tree`."""
    outputs, logs = convert_paths(job.output), convert_paths(job.log)
    return TASK_SCRIPT.format(
        umask=umask,
        file_mode=0o666 & ~umask,
        work_directory=WORK_DIRECTORY,
        staging="\n".join(build_staging_commands(tree, digests, outputs + logs)),
        command=build_command(job, variables),
        max_poll_count=10 * max(latency_wait, 1),
        outputs=quote_paths(outputs),
        logs=quote_paths(logs),
        metadata_file=METADATA_FILE,
        log_marker=LOG_MARKER,
        max_encoded_log_bytes=MAX_ENCODED_LOG_BYTES,
    )


def build_staging_commands(tree: InputTree, digests: dict[Path, str], outputs: list[Path]) -> Iterable[str]:
    parents = {path.parent for path in [*tree.files, *tree.links]}
    yield f"mkdir -p {quote_paths(sorted({Path(), *parents, *tree.directories}))}"
    if digests:
        lines = [f"{digest}  /input/{digest}" for digest in sorted(set(digests.values()))]
        yield f"printf '%s\\n' {shlex.join(lines)} | sha256sum --check --quiet"
    for path, digest in digests.items():
        yield f"cp /input/{digest} {quote_paths([path])}"
    for path, target in sorted(tree.links.items()):
        yield f"ln -sT -- {shlex.quote(target)} {quote_paths([path])}"
    yield f"mkdir -p {quote_paths(sorted({Path(), *(path.parent for path in outputs)}))}"
    for path, status in sorted((tree.files | tree.directories).items(), reverse=True):
        seconds, nanoseconds = divmod(status.st_mtime_ns, 10**9)
        yield f"touch -d @{seconds}.{nanoseconds:09} {quote_paths([path])}"
        yield f"chmod {stat.S_IMODE(status.st_mode):o} {quote_paths([path])}"


def build_command(job: Any, variables: dict[str, str]) -> str:
    """Applies the shell's settings and variables, as `snakemake.shell` does."""
    resources = copy.copy(job.resources)
    resources.tmpdir = "/tmp"
    # A rule of a module has that module's globals, such as its `config`.
    rule_globals = job.rule.run_func.__globals__
    names = rule_globals.keys() - JOB_VARIABLES - {"self", "string"}
    text = job.format_wildcards(job.rule.shellcmd, resources=resources, **{name: rule_globals[name] for name in names})
    if "<TBD>" in text and "<TBD>" not in job.rule.shellcmd:
        raise ValueError("a value in `params` depends on the resource tmpdir; use {resources.tmpdir} in the command")
    executable = job.resources.get("shell_exec") or shell.get_executable() or "sh"
    text = " ".join([shell._get_process_prefix(executable), text, shell._process_suffix]).strip()
    variables = (
        variables
        | dict.fromkeys([*THREAD_VARIABLES, "VECLIB_MAXIMUM_THREADS"], str(job.threads))
        | dict.fromkeys(["TMPDIR", "TMP", "TEMPDIR", "TEMP"], "/tmp")
    )
    invocation = shlex.join(["env", *(f"{name}={value}" for name, value in variables.items()), Path(executable).name])
    if len(text.encode()) > MAX_ARG_LEN:
        return f"printf '%s\\n' {shlex.quote(text)} > /tmp/command && {invocation} /tmp/command"
    return f"{invocation} -c {shlex.quote(text)}"


def quote_paths(paths: Iterable[Path]) -> str:
    return shlex.join(f"./{path}" for path in paths)
