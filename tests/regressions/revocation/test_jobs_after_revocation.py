"""A revocation ends the jobs that the revoked key has submitted, and the leases of a retired worker."""

from regressions.harness.jobs import get_job_status, wait_for_job
from regressions.harness.membership import add_users, retire_node
from regressions.harness.pool import Pool
from regressions.harness.support import require_within, wait_until

ADDRESS = "lab-00:raw/run/0/table"


def count_running_tasks(pool):
    return get_job_status(pool, "job").get("running_count")


def wait_for_refused_lease(pool, node):
    has_refusal = lambda: node in (get_job_status(pool, "job").get("waiting_reason") or "")
    require_within(has_refusal, 120, f"a lease that {node} does not take")


def test_revoked_user_job_keeps_writing(is_control):
    """The scheduler has authorized the job, whose only worker is down until after the revocation.

    With --control the scheduler restarts after the revocation.
    """
    with Pool("--labs=7", "--nodes-per-lab=1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        add_users(pool)
        pool.stop_node("lab-01.n00")
        submission = ["job", "submit", "--name=job", "--labs=lab-01", "--verify=none", "--wrap=echo job > table"]
        submission += ["--output-prefix=lab-00:raw/run/"]
        pool.run_checked(*submission, config=pool.root / "alice/client.toml")
        wait_for_refused_lease(pool, "lab-01.n00")

        pool.run_checked("user", "revoke", "alice", "--lab-dir", pool.get_lab_directory())
        pool.save_value(ADDRESS, "admin")
        if is_control:
            pool.stop_node("lab-00.n00")
            pool.start_node("lab-00.n00")
        pool.start_node("lab-01.n00")
        state = wait_for_job(pool, "job", 180)["state"]
        assert (state, pool.get_value(ADDRESS, pool.get_config(), timeout="60s")) == ("failed", (0, "admin"))

        pool.run_checked(*submission, config=pool.root / "bob/client.toml")
        assert wait_for_job(pool, "job", 180)["state"] == "completed"
        assert pool.get_value(ADDRESS, pool.get_config(), timeout="60s") == (0, "job\n")


def test_revoked_user_job_keeps_running(is_control):
    """A rotation revokes the submitter's key, whose job saves no files. With --control it is cancelled instead."""
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        add_users(pool)
        submission = ["job", "submit", "--name=job", "--verify=none", "--wrap=sleep 3000"]
        pool.run_checked(*submission, config=pool.root / "alice/client.toml")
        require_within(lambda: count_running_tasks(pool) == 1, 120, "the task's start")
        if is_control:
            pool.run_checked("job", "cancel", "job")
        else:
            pool.run_checked("user", "rotate", "alice", "--lab-dir", pool.get_lab_directory())
        assert wait_for_job(pool, "job", 90)["state"] == ("cancelled" if is_control else "failed")


def test_retired_worker_result_is_accepted(is_control):
    """A result can arrive only through a lease, so the retirement must end the lease of the node, which keeps running.

    With --control the retired node also stops.
    """
    with Pool("--labs=7", "--nodes-per-lab=2", "--job-slots=1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        submission = ["job", "submit", "--name=job", "--array=0-1", "--labs=lab-01", "--verify=none"]
        pool.run_checked(*submission, "--wrap=sleep 3000")
        require_within(lambda: count_running_tasks(pool) == 2, 120, "a task on each node of lab-01")
        retire_node(pool, "lab-01.n01")
        if is_control:
            pool.stop_node("lab-01.n01")
        assert wait_until(lambda: count_running_tasks(pool) == 1, 90), "the retired node keeps its lease"
