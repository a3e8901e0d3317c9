"""Pools for jobs that save files, with a gate that holds a job without a sleep."""

import contextlib

from .jobs import wait_for_job
from .pool import Pool
from .support import require

GATE_NODE = "lab-05.n00"
GATE_FLAGS = ["--labs=lab-05", "--verify=none"]
JOB_TIMEOUT_SECONDS = 180


@contextlib.contextmanager
def start_job_pool(*layout):
    """Yields a running pool that accepts native tasks and has the shared namespace lab-00:work."""
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", *layout, timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "work", "--shared")
        yield pool


def close_gate(pool):
    """A job with `GATE_FLAGS` runs no task until `open_gate`."""
    pool.stop_node(GATE_NODE)


def open_gate(pool):
    pool.start_node(GATE_NODE)


def submit_job(pool, name, command, *flags):
    """Returns the job's id."""
    return pool.query_checked("job", "submit", "--name", name, "--wrap", command, *flags)[0]["job_id"]


def wait_until_ended(pool, job):
    status = wait_for_job(pool, job, JOB_TIMEOUT_SECONDS)
    require(status["state"] not in ("queued", "running", "unknown"), f"job {job} has not ended: {status}")
    return status


def read_text(pool, address):
    return pool.run_checked("get", address, is_json=False).stdout


def read_files(directory):
    """Returns the text of each file below `directory`, by its relative path."""
    return {str(path.relative_to(directory)): path.read_text() for path in directory.rglob("*") if path.is_file()}
