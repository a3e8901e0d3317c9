"""The repetition of an exported job runs the same tasks, and every interface compares their outputs."""

import asyncio
import os
import re
import subprocess

import jesper

from regressions.harness.pipelines import start_job_pool, submit_job
from regressions.harness.support import require

# Native tasks use this interpreter, so it writes the bytecode that they read.
WORKER_PYTHON = "/usr/bin/python3"
RANDOM_COMMAND = "cat /proc/sys/kernel/random/uuid"


def export_job(pool, command, *flags):
    submit_job(pool, "mean", command, "--verify=none", "--wait", *flags)
    pool.run_checked("job", "export", "mean", "-o", "mean.toml")
    return pool.root / "mean.toml"


def repeat_job(pool, *flags):
    return pool.run_command("job", "submit", "mean.toml", "--wait", *flags, lab="lab-01", is_json=False)


def test_export_subset_reports_false_mismatch(is_control):
    """With --control the other lab repeats all tasks."""
    with start_job_pool() as pool:
        export_job(pool, "env | grep -E '^(JESPER|SLURM_ARRAY)' | sort", "--array=2-8:2")
        result = repeat_job(pool, *([] if is_control else ["--array=4"]))
        expected_message = "all outputs equal" if is_control else "other 3 tasks were not repeated"
        assert result.returncode == 0 and expected_message in result.stderr, result.stderr


def test_narrowed_export_reports_equal_outputs(is_control):
    """With --control the job file is not edited."""
    with start_job_pool() as pool:
        path = export_job(pool, f"[ $JESPER_TASK_INDEX = 0 ] || {RANDOM_COMMAND}", "--array=0-2")
        if not is_control:
            path.write_text(re.sub(r'array = ".*"', 'array = "0"', path.read_text()))
        assert repeat_job(pool).returncode == (6 if is_control else 2)
        path.write_text(re.sub(r'array = ".*"', "", path.read_text()))
        assert repeat_job(pool).returncode == 6


def test_python_ignores_exported_hashes(is_control):
    """With --control the output is constant."""

    async def repeat_asynchronously(config, path):
        await (await jesper.AsyncClient(config).submit_job(path)).wait()

    def raises_verification_error(repeat):
        try:
            repeat()
        except jesper.VerificationError:
            return True
        return False

    with start_job_pool() as pool:
        path, config = export_job(pool, "echo 1" if is_control else RANDOM_COMMAND), str(pool.get_config("lab-01"))
        assert raises_verification_error(lambda: jesper.Client(config).submit_job(path).wait()) != is_control
        assert raises_verification_error(lambda: asyncio.run(repeat_asynchronously(config, path))) != is_control


def test_edited_module_runs_stale_bytecode(is_control):
    """With --control the unpacked source has another time than the archive."""
    with start_job_pool() as pool:
        program = pool.write_file("fit.py", "import model\nprint(model.RATE)\n")
        original, edited = pool.write_file("original/model.py", "RATE = 0.1\n").parent, pool.root / "edited"
        pool.run_checked("job", "submit", program, "--environment", original, "--wait")
        pool.run_checked("job", "export", "fit.py", "-o", "fit.toml")
        edited.mkdir()
        subprocess.run(["tar", "-xf", pool.root / "fit.files/environment/archive", "-C", edited], check=True)
        if is_control:
            os.utime(edited / "model.py", (1_700_000_000, 1_700_000_000))
        subprocess.run([WORKER_PYTHON, program], env={"PYTHONPATH": str(edited)}, check=True)
        require(list(edited.glob("__pycache__/*.pyc")), "the local run has written no bytecode")
        (edited / "model.py").write_text("RATE = 0.5\n")
        pool.run_checked("job", "submit", program, "--environment", edited, "--wait")
        assert pool.run_checked("job", "results", "fit.py", is_json=False).stdout == "0.5\n"
