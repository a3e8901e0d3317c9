"""A workflow gives the files that Snakemake's local executor gives, or is refused before it runs."""

import os
import subprocess
import sys
import textwrap
from dataclasses import dataclass, field

import pytest


@dataclass
class Case:
    snakefile: str
    setup: str = ""
    """A shell command that creates the project's other files."""
    arguments: list[str] = field(default_factory=list)
    exit_code: int = 0


def format_rule(command, output="'out'", name="main", **directives):
    lines = [f"    {key}: {value}\n" for key, value in {"output": output, **directives}.items()]
    return f"rule {name}:\n{''.join(lines)}    shell: {command!r}\n"


CASES = {
    "colon_in_input": Case(
        format_rule("wc -l < {input} > out", input="'chr2:1-2'") + format_rule("seq 3 > {output}", "'chr2:1-2'", "cut")
    ),
    "missing_directory": Case(
        format_rule("mkdir part", "directory('parts')") + "onerror: shell('rm -rf part')", exit_code=1
    ),
    "envvars": Case(
        "envvars: 'THRESHOLD'\n" + format_rule("printenv THRESHOLD > out || echo default > out"),
        arguments=["--envvars", "THRESHOLD"],
    ),
    "shell_prefix": Case(
        "shell.prefix('export TZ=JST-9; ')\nshell.suffix('; echo end >> out')\n"
        + format_rule("false; date -d @1800000000 +%T > out")
    ),
    "inputs_are_regular_files": Case(
        format_rule(
            "(find data -printf '%p %y %m %l\\n' | sort; grep -rc E data | sort; stat -c '%s %Y' data/a;"
            " tar -c --sort=name data | tar -xO; gzip -c data/a | cksum) > out",
            input="'data'",
        ),
        "mkdir -p data/empty; echo E > data/a; seq 9 > data/b; chmod 750 data/b; ln -s a data/c; touch -d @1000 data/a",
    ),
    "long_log": Case(
        format_rule("grep -c WARNING {input} > out", input="'a.log'")
        + format_rule(
            "seq -f 'WARNING %g' 50000 > {log[0]}; echo b > {log[1]}", "touch('done')", "align", log="'a.log', 'b.log'"
        )
    ),
    "process_substitution": Case(
        format_rule("(seq 3 | tee >((sleep 1; sort -r) > late) > out) &> /dev/null", "'out', 'late'")
        + "onsuccess: shell('until [ -s late ] || [ -n \"$IS_REMOTE\" ]; do sleep 0.1; done')"
    ),
    "tmpdir": Case(format_rule("seq 3 | sort -r -T {resources.tmpdir} > out")),
    "update": Case(
        format_rule("cat {input} >> {output}", "update('ledger')", input="'today'"),
        "seq 2 > ledger; touch -d @1000 ledger; echo 3 > today",
    ),
}
OPEN_BUG = pytest.mark.xfail(strict=True, reason="the executor differs from the local one")


def create_project(directory, snakefile, setup=""):
    directory.mkdir()
    (directory / "Snakefile").write_text(textwrap.dedent(snakefile))
    subprocess.run(["sh", "-ec", setup], cwd=directory, check=True)
    return directory


def run_snakemake(directory, prefix, *arguments):
    """Uses the local executor if `prefix` is None."""
    flags = ["--cores=4"] if prefix is None else ["--executor=jesper", f"--jesper-prefix={prefix}", "--jobs=8"]
    variables = {"XDG_CACHE_HOME": f"{directory}.cache", "THRESHOLD": "0.1 'x'", "IS_REMOTE": prefix or ""}
    return subprocess.run(
        [sys.executable, "-m", "snakemake", *flags, "--latency-wait=1", "--scheduler=greedy", *arguments],
        cwd=directory,
        env=os.environ | variables | {"LC_ALL": "C.UTF-8"},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
        timeout=600,
    )


def read_tree(directory):
    """Returns the type, mode and contents of each entry outside `.snakemake`."""
    tree = {}
    for path in directory.rglob("*"):
        if ".snakemake" not in (name := path.relative_to(directory)).parts:
            if path.is_symlink():
                tree[str(name)] = os.readlink(path).replace(str(directory), "$PWD")
            else:
                tree[str(name)] = (oct(path.stat().st_mode), path.is_file() and path.read_bytes())
    return tree


@OPEN_BUG
@pytest.mark.parametrize("name", CASES)
def test_executors_give_equal_files(root, tmp_path, name):
    case, trees = CASES[name], []
    for executor, prefix in [("local", None), ("jesper", root)]:
        directory = create_project(tmp_path / executor, case.snakefile, case.setup)
        result = run_snakemake(directory, prefix, *case.arguments)
        assert result.returncode == case.exit_code, f"{executor}: {result.stdout}"
        trees.append(read_tree(directory))
    assert trees[1] == trees[0]


@OPEN_BUG
@pytest.mark.parametrize("should_purge", [False, True])
def test_forced_rule_runs_again(pool, root, tmp_path, should_purge):
    directory = create_project(tmp_path / "project", format_rule("od -N16 /dev/urandom > out"))
    samples = set()
    for _ in range(2):
        result = run_snakemake(directory, f"{root}/work/", "--jesper-verify=none", "--forceall")
        assert result.returncode == 0, result.stdout
        samples.add((directory / "out").read_text())
        if should_purge:
            pool.run_command("rm", "-r", "--purge", f"{root}/work/")
    assert len(samples) == 2


@OPEN_BUG
def test_rule_reads_the_output_of_its_own_run(root, tmp_path):
    """The local rule `pause` of the first checkout runs the second checkout, whose environment has another tool."""
    arguments = ["--jesper-environment=env"]
    second_run = f"{sys.executable} -m snakemake table --executor=jesper --jesper-prefix={root} --jobs=1 {arguments[0]}"
    snakefile = (
        format_rule("cat table > out", input="'table', 'paused'")
        + format_rule(f"cd ../second; {second_run}", "touch('paused')", "pause", input="'table'", localrule=True)
        + format_rule("measure > table", "'table'", "measure")
    )
    for name in ["first", "second"]:
        setup = f"mkdir -p env/bin; printf '#!/bin/sh\\necho {name}\\n' > env/bin/measure; chmod +x env/bin/measure"
        create_project(tmp_path / name, snakefile, setup)
    result = run_snakemake(tmp_path / "first", root, *arguments)
    assert result.returncode == 0, result.stdout
    assert (tmp_path / "second/table").read_text() == "second\n"
    assert (tmp_path / "first/out").read_text() == "first\n"
