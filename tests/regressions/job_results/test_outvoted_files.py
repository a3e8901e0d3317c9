"""The unconfirmed files of an outvoted lab are neither restored nor taken over by --skip-existing."""

import contextlib

from regressions.harness.jobs import get_job_status
from regressions.harness.pipelines import read_files, submit_job, wait_until_ended
from regressions.harness.pool import Pool
from regressions.harness.support import require, require_within, write_files

FAULTY_NODE = "lab-05.n00"
SYSTEM_DIRECTORY = "/usr/share/common-licenses"
PRINT_STATE = f"cat {SYSTEM_DIRECTORY}/state > value"
FLAGS = ["--labs=lab-03,lab-04,lab-05", "--verify=1%", "--output-prefix=lab-00:work/out/"]


@contextlib.contextmanager
def start_pool():
    """In SYSTEM_DIRECTORY, the tasks of the faulty node see the directory `faulty`, and others see `honest`."""
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s") as pool:
        write_files(pool.root, {"faulty/state": "right", "honest/state": "right"})
        for node in pool.nodes:
            directory = pool.root / ("faulty" if node == FAULTY_NODE else "honest")
            mount = f'mount --bind {directory} {SYSTEM_DIRECTORY} && exec "$@"'
            pool.start_node(node, ["unshare", "--mount", "sh", "-c", mount, "sh"])
        pool.wait_until_healthy()
        pool.run_checked("namespace", "create", "work", "--shared")
        yield pool


def list_unconfirmed_indexes(pool, job):
    rows = pool.query_checked("job", "results", job, "--partial")
    indexes = [row["index"] for row in rows if row["worker"] == FAULTY_NODE and not row["is_confirmed"]]
    require(indexes, f"{FAULTY_NODE} has no unconfirmed result")
    return indexes


def test_resubmission_restores_outvoted_files(is_control):
    """A scheduler's first result of each node runs again, which exposes the lab. --control repeats the later job."""
    with start_pool() as pool:
        command = f"[ $JESPER_TASK_INDEX -lt 90 -o -e {SYSTEM_DIRECTORY}/open ] || sleep 500; {PRINT_STATE}"
        submit_sampled = lambda: submit_job(pool, "sampled", command, "--array=0-119%3", *FLAGS)
        submit_verified = lambda: submit_job(
            pool, "verified", "printf verified > value", "--array=0-89", FLAGS[-1], "--wait"
        )
        submit_sampled()
        require_within(lambda: get_job_status(pool, "sampled").get("accepted_count") == 90, 180, "90 results")
        pool.run_checked("job", "cancel", "sampled")
        suspect_indexes = list_unconfirmed_indexes(pool, "sampled")
        write_files(pool.root, {"faulty/state": "wrong", "faulty/open": "", "honest/open": ""})
        require(wait_until_ended(pool, submit_sampled()).get("excluded_labs"), "the lab is not excluded")
        submit_verified()
        (submit_verified if is_control else submit_sampled)()
        pool.run_checked("sync", "lab-00:work/out/", "files")
        files = read_files(pool.root / "files")
        assert {files[f"{index}/value"] for index in suspect_indexes} == {"verified"}


def test_skipped_tasks_hide_outvoted_lab(is_control):
    """With --control the second job skips no task."""
    with start_pool() as pool:
        submit_job(pool, "first", PRINT_STATE, "--array=0-89%3", *FLAGS, "--wait")
        suspect_indexes = list_unconfirmed_indexes(pool, "first")
        write_files(pool.root, {"faulty/state": "wrong"})
        flags = ["--array=0-119%3", *FLAGS, *([] if is_control else ["--skip-existing"])]
        status = wait_until_ended(pool, submit_job(pool, "second", PRINT_STATE, *flags))
        require(status.get("excluded_labs"), "the lab is not excluded")
        assert status["excluded_labs"][0]["unconfirmed_count"] == (0 if is_control else len(suspect_indexes))
        assert pool.run_command("job", "results", "second", "-o", "results").returncode == (0 if is_control else 6)
        successor = pool.run_command("job", "submit", "--wrap=true", "--after=second")
        assert successor.returncode == (0 if is_control else 6)
        if not is_control:
            # A further job runs exactly the suspect tasks again.
            write_files(pool.root, {"faulty/state": "right"})
            status = wait_until_ended(pool, submit_job(pool, "third", PRINT_STATE, *flags))
            assert (status["state"], status["accepted_count"]) == ("completed", len(suspect_indexes)), status
            assert len(pool.query_checked("job", "results", "third")) == 120
