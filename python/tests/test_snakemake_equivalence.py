"""A workflow gives the files that Snakemake's local executor gives, or is refused before it runs."""

import os
import re
import subprocess
import sys
import textwrap
from dataclasses import dataclass, field

import pytest
from snakemake import parser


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
    "envvars_in_params": Case(
        "import os\nenvvars: 'THRESHOLD'\n"
        + format_rule('(echo "{params}"; printenv THRESHOLD) > out', params="os.environ['THRESHOLD']")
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
        format_rule("(seq 3 | tee >((sleep 3; sort -r) >&3) > out) 3> late &> /dev/null", "'out', 'late'")
        + "onsuccess: shell('until [ -s late ] || [ -n \"$IS_REMOTE\" ]; do sleep 0.1; done')"
    ),
    "tmpdir": Case(format_rule("seq 3 | sort -r -T {resources.tmpdir} > out")),
    "update": Case(
        format_rule("cat {input} >> {output}", "update('ledger')", input="'today'"),
        "seq 2 > ledger; touch -d @1000 ledger; echo 3 > today",
    ),
    "failed_update": Case(
        format_rule("cat {input} >> {output}; false", "update('ledger')", input="'today'"),
        "seq 2 > ledger; touch -d @1000 ledger; echo 3 > today",
        exit_code=1,
    ),
    "existing_directories": Case(
        format_rule("mkdir new; rm kept/a; seq 2 >> kept/b", "directory('new'), update(directory('kept'))"),
        "mkdir new kept; touch new/stale kept/a; seq 3 > kept/b",
        ["--forceall"],
    ),
    "output_types": Case(
        format_rule(
            "mkdir -p tree/empty; seq 2 > tree/a; chmod 600 tree/a; ln -s a tree/b; ln -s tree/a link;"
            " ln -s $PWD/tool absolute; echo 'echo 1' > tool; chmod +x tool; touch -- \"-a 'b'=c\"",
            "directory('tree'), 'link', 'absolute', 'tool', \"-a 'b'=c\"",
            "create",
        )
        + format_rule(
            "(find tree link -printf '%p %y %m\\n' | sort; cat absolute; ./tool) > out",
            input="rules.create.output",
            default_target=True,
        )
    ),
    "linked_inputs": Case(
        format_rule("cat {input} > out; readlink alias >> out", input="'external/a', 'file', 'alias/b'"),
        "mkdir -p ../data real; seq 2 > ../data/a; seq 3 > real/b; ln -s ../data external; ln -s ../data/a file; ln -s real alias",
    ),
    "input_above_memory_limit": Case(
        format_rule("cksum {input} > out", input="'a', 'b', 'c'", resources="mem_mb=32"),
        "head -c 12M /dev/zero | tee a b > c",
    ),
    "idle_background_process": Case(format_rule("(sleep 20) &> /dev/null & touch out")),
    "long_command": Case(format_rule("echo {params} | cksum > out", params="'x' * 200_000")),
    "shell_executable": Case(
        "shell.executable('sh')\n"
        + format_rule("false; basename $0 > out", input="'other'")
        + format_rule("basename $0 > other", "'other'", "other", resources="shell_exec='bash'")
    ),
    "module": Case(
        "module part:\n    snakefile: 'part.smk'\n    config: {'size': 2}\nuse rule * from part as part_*\n",
        'printf \'rule a:\\n  output: "out"\\n  shell: "echo {config[size]} {rule} > out"\\n\' > part.smk',
        ["--config", "size=1", "--", "out"],
    ),
    "checkpoint": Case(
        format_rule("ls {input} > out", input="lambda wildcards: checkpoints.split.get().output[0]")
        + "checkpoint split:\n    output: directory('parts')\n    shell: 'mkdir parts; seq 2 | split -l 1 - parts/'\n"
    ),
    "handover": Case(format_rule("seq 2 > out", handover=True, resources="mem_mb=100")),
    "other_directives": Case(
        """
        workdir: "work"
        configfile: "config.json"
        include: "included.smk"
        pathvars: results="global"
        wildcard_constraints: index="[0-9]"
        ruleorder: sample > fallback
        localrules: fallback
        scattergather: part=2
        resource_scopes: licenses="local"
        inputflags: access.sequential
        outputflags: access.sequential
        report: "caption.rst"
        container: "docker://unused"
        onstart: shell("touch started")
        onsuccess: shell("touch succeeded")

        rule total:
            input: gather.part("global/{scatteritem}"), ancient("rule/1.a"), before_update("config.json")
            output: protected("total"), ensure("copy", non_empty=True), report("table"), touch("done")
            default_target: True
            localrule: False
            shadow: "copy-minimal"
            shell: "cat {input} | tee total copy > table"

        rule split:
            output: temp(scatter.part("<results>/{scatteritem}"))
            shell: "seq 2 | tee {output}"

        rule sample:
            name: "sample"
            pathvars: results="rule"
            output: multiext("<results>/{index}", ".a", ".b")
            wildcard_constraints: index="1"
            params: size=config["size"]
            threads: 2
            resources: mem_mb=200, runtime=5, licenses=1
            retries: 1
            priority: 1
            message: "sampling"
            log: "logs/{index}", "logs/{index}.unused"
            conda: "conda.yaml"
            singularity: "docker://unused"
            envmodules: "unused"
            shell: "echo {params} {wildcards} {threads} $MKL_NUM_THREADS {resources.mem_mb} | tee {output} {log[0]}"
        """,
        """mkdir work; echo '{"size": 3}' | tee config.json > work/config.json; touch caption.rst conda.yaml
        printf 'rule fallback:\\n  output: "rule/{index}.a"\\n  shell: "false"\\n' > included.smk""",
    ),
}
# The first rule of each workflow needs the file `first`, whose rule the executor supports.
REFUSALS = {
    "`benchmark`": Case(format_rule("touch out", input="'first'", benchmark="'times'")),
    "`shadow": Case(format_rule("touch out", input="'first'", shadow="'minimal'")),
    "`group`": Case(format_rule("touch out", input="'first'", group="'a'")),
    "`pipe`": Case(
        format_rule("cat p > out", input="'p'") + format_rule("cat first > p", "pipe('p')", "write", input="'first'")
    ),
    "`cache`": Case(format_rule("touch out", input="'first'", cache=True), arguments=["--cache"]),
    "`envmodules`": Case(format_rule("touch out", input="'first'", envmodules="'a'"), arguments=["--sdm=env-modules"]),
    "not a `shell` rule": Case("rule main:\n    input: 'first'\n    output: 'out'\n    script: 'a.py'\n", "touch a.py"),
    "without `output`": Case("rule main:\n    input: 'first'\n    shell: 'touch out'\n"),
    "--envvars THRESHOLD": Case("envvars: 'THRESHOLD'\n" + format_rule("touch out", input="'first'")),
    "--envvars SEED": Case("import os\nos.environ['SEED'] = '4711'\n" + format_rule("touch out", input="'first'")),
    "the link data/a": Case(
        format_rule("touch out", input="'first', 'data'"), "mkdir data; ln -s $PWD/Snakefile data/a"
    ),
}
# These need software that the tests do not install.
UNTESTED_DIRECTIVES = {"containerized", "pepfile", "pepschema", "storage"}


def create_project(directory, snakefile, setup=""):
    directory.mkdir()
    (directory / "Snakefile").write_text(textwrap.dedent(snakefile))
    subprocess.run(["sh", "-ec", setup], cwd=directory, check=True)
    return directory


def run_snakemake(directory, prefix, *arguments):
    """Uses the local executor if `prefix` is None."""
    flags = ["--cores=4"] if prefix is None else ["--executor=jesper", f"--jesper-prefix={prefix}", "--jobs=8"]
    variables = {"XDG_CACHE_HOME": f"{directory}.cache", "THRESHOLD": "0.1 'x'", "IS_REMOTE": prefix or ""}
    variables["SNAKEMAKE_OUTPUT_CACHE"] = str(directory.parent)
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


@pytest.mark.parametrize("name", CASES)
def test_executors_give_equal_files(root, tmp_path, name):
    case, trees = CASES[name], []
    for executor, prefix in [("local", None), ("jesper", root)]:
        directory = create_project(tmp_path / executor, case.snakefile, case.setup)
        result = run_snakemake(directory, prefix, *case.arguments)
        assert result.returncode == case.exit_code, f"{executor}: {result.stdout}"
        trees.append(read_tree(directory))
    assert trees[1] == trees[0]


@pytest.mark.parametrize("message", REFUSALS)
def test_workflow_is_refused_before_it_runs(client, root, tmp_path, message):
    case = REFUSALS[message]
    snakefile = case.snakefile + format_rule("touch first", "'first'", "first", cache=True)
    directory = create_project(tmp_path / "project", snakefile, case.setup)
    initial_tree = read_tree(directory)
    result = run_snakemake(directory, root, *case.arguments)
    assert result.returncode == 1
    assert message in result.stdout.partition("Error in rule")[2], result.stdout
    assert read_tree(directory) == initial_tree
    assert not list(client.list(f"{root}/"))


def test_cases_cover_every_directive():
    text = "".join(case.snakefile for case in [*CASES.values(), *REFUSALS.values()])
    directives = {*parser.rule_property_subautomata, *parser.Python.subautomata}
    assert {name for name in directives if not re.search(rf"(?m)^ *{name}[: ]", text)} == UNTESTED_DIRECTIVES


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
