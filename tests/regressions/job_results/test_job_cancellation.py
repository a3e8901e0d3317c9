"""A cancellation is final, and the end of a job leaves no accepted task with only some of its files."""

import os
import time

from regressions.harness.jobs import get_job_status
from regressions.harness.network_faults import run_nft
from regressions.harness.pause_points import finish_paused_command, start_paused_command
from regressions.harness.pipelines import (
    GATE_FLAGS,
    JOB_TIMEOUT_SECONDS,
    close_gate,
    open_gate,
    read_files,
    start_job_pool,
    submit_job,
    wait_until_ended,
)
from regressions.harness.support import require_within, wait_until

FILE_COUNT = 1000
PREFIX = "lab-00:work/run/"
CLIENT_GROUP_ID = 19999


def has_empty_queue(pool):
    return not pool.query_checked("ls", "lab-00:_jobs/queue/")


def test_cancelled_job_completes(is_control):
    """The schedulers miss the notification. On a slow machine, the sleeps can only miss the bug.

    With --control the client reaches all nodes.
    """
    with start_job_pool("--first-lab-nodes=3") as pool:
        writer = pool.locate_key("lab-00:work/key")["writer"]
        ports = ", ".join(str(pool.get_port(node)) for node in pool.list_lab_nodes("lab-00") if node != writer)
        run_nft("add table inet faults", "add chain inet faults output { type filter hook output priority 0; }")
        if not is_control:
            run_nft(f"add rule inet faults output meta skgid {CLIENT_GROUP_ID} th dport {{ {ports} }} reject")
        cancelled_names = []
        for name in map("job-{}".format, range(5)):
            submit_job(pool, name, "sleep 1.2", "--verify=none")
            time.sleep(0.5)
            if pool.run_command("job", "cancel", name, group_id=CLIENT_GROUP_ID, timeout="10s").returncode == 0:
                cancelled_names.append(name)
            time.sleep(1.2)
        states = [get_job_status(pool, name)["state"] for name in cancelled_names]
        assert set(states) <= {"cancelled"}, states


def test_interrupted_cancellation_is_final(is_control):
    """The last task ends between the cancellation's two writes. With --control it ends after both."""
    with start_job_pool() as pool:
        close_gate(pool)
        submit_job(pool, "first", "echo late > value", f"--output-prefix={PREFIX}", *GATE_FLAGS)
        submit_job(pool, "second", "true", "--after=first")
        command = start_paused_command(
            pool, "after-job-cancellation", "job", "cancel", "first", config=pool.create_client("lab-00")
        )
        assert get_job_status(pool, "first")["state"] == "cancelled"
        if is_control:
            finish_paused_command(command)
        open_gate(pool)
        require_within(lambda: has_empty_queue(pool), JOB_TIMEOUT_SECONDS, "both jobs to leave the queue")
        assert finish_paused_command(command) == 0
        assert [get_job_status(pool, name)["state"] for name in ("first", "second")] == ["cancelled", "failed"]


def test_interrupted_cancel_keeps_running(is_control):
    """The command stops between its two writes, and no task ends. With --control it makes both."""
    with start_job_pool() as pool:
        submit_job(pool, "slow", "sleep 3000", "--verify=none")
        is_running = lambda: get_job_status(pool, "slow").get("running_count") == 1
        require_within(is_running, JOB_TIMEOUT_SECONDS, "the task's start")
        command = start_paused_command(
            pool, "after-job-cancellation", "job", "cancel", "slow", config=pool.create_client("lab-00")
        )
        if is_control:
            finish_paused_command(command)
        assert wait_until(lambda: has_empty_queue(pool), JOB_TIMEOUT_SECONDS), "the cancelled job still runs"
        assert finish_paused_command(command) == 0, (command.returncode, command.communicate())
        assert get_job_status(pool, "slow")["state"] == "cancelled"


def test_cancellation_at_quota_stops_job(is_control):
    """The lab can delete records but put none. With --control it stays below its quota."""
    with start_job_pool("--tier=0,10MB,10000") as pool:
        submit_job(pool, "slow", "sleep 500", f"--output-prefix={PREFIX}")
        pool.run_checked("put", pool.write_file("filler", os.urandom(9_900_000)), "lab-00:work/filler")
        is_at_quota = lambda: is_control or pool.put_value("lab-00:work/small", "x" * 50_000).returncode == 8
        require_within(is_at_quota, 60, "the lab to exceed its quota")
        assert pool.query_checked("job", "cancel", "slow")[0]["state"] == "cancelled"
        assert has_empty_queue(pool)
        pool.run_checked("rm", "--purge", "lab-00:work/filler")
        assert pool.query_checked("job", "cancel", "slow")[0]["state"] == "cancelled"
        pool.run_checked("job", "delete", "slow")


def build_command(text, other_command):
    return (
        f"[ $JESPER_TASK_INDEX = 0 ] || {other_command}; for i in $(seq {FILE_COUNT}); do echo {text} > part-$i; done"
    )


def count_new_files(pool):
    pool.run_checked("sync", f"{PREFIX}0/", "files")
    return list(read_files(pool.root / "files").values()).count("new\n")


def test_cancel_drops_accepted_files(is_control):
    """With --control the job is cancelled after the save."""
    with start_job_pool() as pool:
        submit_job(pool, "old", build_command("old", "true"), f"--output-prefix={PREFIX}", "--wait")
        submit_job(pool, "new", build_command("new", "sleep 500"), f"--output-prefix={PREFIX}", "--array=0-1")

        def is_cancellation_due():
            if is_control:
                return pool.query_json("job", "results", "new", "--partial")
            return pool.run_command("get", f"{PREFIX}0/part-1", is_json=False).stdout == "new\n"

        require_within(is_cancellation_due, JOB_TIMEOUT_SECONDS, "the first file of task 0", 0.01)
        assert pool.query_checked("job", "cancel", "new")[0]["accepted_count"] == 1
        assert len(pool.query_checked("job", "results", "new", "--partial")) == 1
        assert count_new_files(pool) == FILE_COUNT


def test_failure_limit_drops_accepted_files(is_control):
    """Tasks fail at several times around the save. Other timings can only miss the bug. With --control none fails."""
    with start_job_pool() as pool:
        command = build_command("new", "exit 0" if is_control else "{ sleep 0.$((JESPER_TASK_INDEX * 2)); exit 1; }")
        flags = ["--array=0-4", "--attempts=1", "--max-failures=3", "--verify=none", "--labs=lab-01"]
        submit_job(pool, "new", command, f"--output-prefix={PREFIX}", *flags)
        status = wait_until_ended(pool, "new")
        indexes = [row["index"] for row in pool.query_checked("job", "results", "new", "--partial")]
        assert status["accepted_count"] == len(indexes)
        assert len(pool.query_json("ls", f"{PREFIX}0/")) == (FILE_COUNT if 0 in indexes else 0)
