"""The executor plugin, with the real Snakemake."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from snakemake_executor_plugin_jesper._outputs import install_outputs
from snakemake_executor_plugin_jesper._script import METADATA_FILE
from snakemake_executor_plugin_jesper._transfer import FileTransfer

WORKFLOW = r"""
localrules: report

rule report:
    input: "total.txt"
    output: "report.txt"
    run: open(output[0], "w").write("total: " + open(input[0]).read())

checkpoint split:
    input: "data/my numbers.txt"
    output: directory("parts")
    shell: "mkdir {output}; split -l 2 {input:q} {output}/"

rule add:
    input: script="add.sh", part="parts/{name}"
    output: "sums/part={name}.txt"
    log: "logs/{name}.log"
    resources: mem_mb=200, runtime=5
    shell: "date +%N > temporary; echo started on $(uname -n) $(date +%N) > {log}; ./{input.script} {input.part} > {output}"

def list_sums(wildcards):
    return expand("sums/part={name}.txt", name=glob_wildcards(checkpoints.split.get().output[0] + "/{name,[a-z]+}").name)

rule total:
    input: script="add.sh", sums=list_sums
    output: "total.txt"
    shell: "./{input.script} {input.sums} > {output}"
"""


def run_snakemake(directory, prefix, *arguments):
    command = [sys.executable, "-m", "snakemake", "--executor=jesper", f"--jesper-prefix={prefix}", "--jobs=8"]
    environment = os.environ | {"XDG_CACHE_HOME": str(directory / "cache")}
    return subprocess.run(
        [*command, *arguments], cwd=directory, env=environment, capture_output=True, text=True, check=False, timeout=300
    )


def test_workflow_runs_in_the_pool(client, root, tmp_path):
    (tmp_path / "Snakefile").write_text(WORKFLOW)
    (tmp_path / "add.sh").write_text("#!/bin/sh\nawk '{ sum += $1 } END { print sum }' \"$@\"\n")
    (tmp_path / "add.sh").chmod(0o755)
    (tmp_path / "data").mkdir()
    (tmp_path / "data/my numbers.txt").write_text("1\n2\n3\n4\n5\n")
    result = run_snakemake(tmp_path, root)
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "report.txt").read_text() == "total: 15\n"
    assert (tmp_path / "logs/ab.log").read_text().startswith("started on task ")
    assert len(list(client.list(f"{root}/inputs/"))) == 2
    assert len(list(client.list(f"{root}/outputs/add/"))) == 3


@pytest.mark.parametrize(
    ("rule", "expected_error"),
    [
        ("output: 'a'\n    shell: 'echo bad sample >&2; false | true; touch a'", "bad sample"),
        ("output: 'a'\n    run: open('a', 'w')", "localrules"),
        ("input: '/etc/passwd'\n    output: 'a'\n    shell: 'touch a'", "outside the working directory"),
    ],
)
def test_errors_name_their_cause(root, tmp_path, rule, expected_error):
    (tmp_path / "Snakefile").write_text(f"rule fit:\n    {rule}\n")
    result = run_snakemake(tmp_path, root)
    assert result.returncode != 0
    assert expected_error in result.stderr.partition("Error in rule fit")[2], result.stderr
    assert not (tmp_path / "a").exists()


def test_undeclared_file_is_not_downloaded(client, root, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    job = client.submit_job(wrap="touch Snakefile", output_prefix=f"{root}/")
    job.wait(timeout=300)
    with pytest.raises(ValueError, match="not an output"):
        FileTransfer(client, root).download_outputs(job, [Path("a")], tmp_path)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    "metadata",
    [
        "d|755|./other||",
        "d|755|./a/../other||",
        "l|777|./a|/etc/passwd|",
        "l|777|./a|Snakefile|",
        "l|777|./a|/tmp/work/../etc|",
        "l|777|./a/b|c/../d|",
        "l|777|./a|data|l|777|./a/b|../data|",
        "l|777|./a|data|f|777|./a||",
        "p|644|./a||",
        "d|755|",
    ],
)
def test_invalid_metadata_changes_no_file(tmp_path, monkeypatch, metadata):
    monkeypatch.chdir(tmp_path)
    Path("download").mkdir()
    Path("download", METADATA_FILE).write_text(metadata.replace("|", "\0"))
    with pytest.raises(ValueError):
        install_outputs(Path("download"), [Path("a")], [Path("data")], 0o022)
    assert os.listdir() == ["download"]
