"""An earlier job never replaces a later one's files. With --control the earlier job ends first."""

from regressions.harness.pipelines import (
    GATE_FLAGS,
    close_gate,
    open_gate,
    read_text,
    start_job_pool,
    submit_job,
    wait_until_ended,
)

PREFIX_FLAG = "--output-prefix=lab-00:work/out/"
ADDRESS = "lab-00:work/out/0/value"
COUNT_FLAGS = ["--each=lab-00:work/parts/", "--output-prefix=lab-00:work/counts/", "--skip-existing"]
SUM_COMMAND = "awk '{ sum += $1 } END { print sum }' /input/*/count > total"
SUM_FLAGS = ["--input=lab-00:work/counts/", "--output-prefix=lab-00:work/sum/"]


def run_around_earlier_job(pool, is_control, submit_earlier_job, run_later_job):
    """`submit_earlier_job` returns the id of a job that the gate holds. Returns the final status of that job."""
    if not is_control:
        close_gate(pool)
    earlier_id = submit_earlier_job()
    if is_control:
        wait_until_ended(pool, earlier_id)
    run_later_job()
    if not is_control:
        open_gate(pool)
    return wait_until_ended(pool, earlier_id)


def upload_parts(pool):
    for index in range(4):
        pool.save_value(f"lab-00:work/parts/{index}", "word " * 10 + "\n")


def submit_count(pool, option, *flags):
    return submit_job(pool, "count", f'wc {option} < "$JESPER_TASK_INPUT" > count', *COUNT_FLAGS, *flags)


def submit_sum(pool, *flags):
    return submit_job(pool, "sum", SUM_COMMAND, "--after=count", *SUM_FLAGS, *flags)


def test_superseded_job_overwrites_result(is_control):
    with start_job_pool() as pool:
        upload_parts(pool)
        run_around_earlier_job(
            pool,
            is_control,
            lambda: submit_count(pool, "-l", *GATE_FLAGS) and submit_sum(pool),
            lambda: submit_count(pool, "-w") and submit_sum(pool, "--wait"),
        )
        assert read_text(pool, "lab-00:work/sum/0/total") == "40\n"
        assert [read_text(pool, f"lab-00:work/counts/{index}/count") for index in range(4)] == ["10\n"] * 4


def test_reduce_reads_superseded_outputs(is_control):
    """The earlier map job runs between the later one and its reduce job."""
    with start_job_pool() as pool:
        upload_parts(pool)
        run_around_earlier_job(
            pool, is_control, lambda: submit_count(pool, "-l", *GATE_FLAGS), lambda: submit_count(pool, "-w", "--wait")
        )
        submit_sum(pool, "--wait")
        assert read_text(pool, "lab-00:work/sum/0/total") == "40\n"


def check_unchanged_file_is_protected(is_control, name, *flags):
    """The later job finds its contents under the key already, so only a new version can mark them as its own."""
    with start_job_pool() as pool:
        submit_job(pool, "first", "echo right > value", PREFIX_FLAG, "--wait")
        submit_earlier_job = lambda: submit_job(pool, "earlier", "echo wrong > value", PREFIX_FLAG, *GATE_FLAGS)
        run_later_job = lambda: submit_job(pool, name, "echo right > value", PREFIX_FLAG, "--wait", *flags)
        status = run_around_earlier_job(pool, is_control, submit_earlier_job, run_later_job)
        assert read_text(pool, ADDRESS) == "right\n"
        if not is_control:
            assert (status["state"], status["accepted_count"]) == ("failed", 0) and "superseded" in status["error"]
        # A resubmission makes it the later job.
        assert wait_until_ended(pool, submit_earlier_job())["state"] == "completed"
        assert read_text(pool, ADDRESS) == "wrong\n"


def test_superseded_job_overwrites_unchanged_file(is_control):
    check_unchanged_file_is_protected(is_control, "later")


def test_superseded_job_overwrites_skipped_file(is_control):
    check_unchanged_file_is_protected(is_control, "later", "--skip-existing")


def test_superseded_job_overwrites_restored_file(is_control):
    check_unchanged_file_is_protected(is_control, "first")


def test_jobs_with_different_files_share_a_prefix(is_control):
    with start_job_pool() as pool:
        status = run_around_earlier_job(
            pool,
            is_control,
            lambda: submit_job(pool, "earlier", "echo earlier > first", PREFIX_FLAG, *GATE_FLAGS),
            lambda: submit_job(pool, "later", "echo later > second", PREFIX_FLAG, "--wait"),
        )
        assert status["state"] == "completed", status
        assert [read_text(pool, f"lab-00:work/out/0/{name}") for name in ("first", "second")] == [
            "earlier\n",
            "later\n",
        ]
