"""A job with --after reads exactly the files that its predecessors saved, or fails."""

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


def submit_pipeline(pool, part_count):
    """Returns the result of the first submission that fails, or of the last one, which waits."""
    submissions = [
        ["--name=split", f"--wrap=split -n l/{part_count} /input/text part-", "--input=lab-00:work/text"],
        ["--name=count", '--wrap=wc -w < "$JESPER_TASK_INPUT" > count', "--after=split", "--each=lab-00:work/split/0/"],
        ["--name=sum", "--wrap=awk '{ sum += $1 } END { print sum }' /input/*/count > total", "--after=count"],
    ]
    submissions[2] += ["--input=lab-00:work/count/", "--wait"]
    for name, flags in zip(["split", "count", "sum"], submissions, strict=True):
        result = pool.run_command("job", "submit", *flags, f"--output-prefix=lab-00:work/{name}/")
        if result.returncode != 0:
            break
    return result


def test_reduce_reads_leftover_parts(is_control):
    """With --control the second run has more parts than the first."""
    with start_job_pool() as pool:
        pool.save_value("lab-00:work/text", "word\n" * 1200)
        assert submit_pipeline(pool, 4).returncode == 0
        result = submit_pipeline(pool, 6 if is_control else 2)
        if not is_control:
            assert result.returncode != 0, f"the total is {read_text(pool, 'lab-00:work/sum/0/total')}"
            for name in ("ac", "ad"):
                pool.run_checked("rm", f"lab-00:work/split/0/part-{name}")
                pool.run_checked("rm", f"lab-00:work/count/part-{name}/count")
            result = submit_pipeline(pool, 2)
        assert result.returncode == 0, result.stderr
        assert read_text(pool, "lab-00:work/sum/0/total") == "1200\n"


def test_waiting_job_reads_replaced_files(is_control):
    """Another job, a put and a deletion change the predecessor's keys while the job waits for a second one."""
    with start_job_pool() as pool:
        submit_job(pool, "map", "echo map > value", "--array=0-3", PREFIX_FLAG, "--wait")
        close_gate(pool)
        submit_job(pool, "gate", "true", *GATE_FLAGS)
        inputs = ["--input=all=lab-00:work/out/", "--input=one=lab-00:work/out/2/value"]
        submit_job(pool, "reduce", "cat /input/all/*/value /input/one", "--after=map", "--after=gate", *inputs)
        if not is_control:
            submit_job(pool, "other", "echo other > value", PREFIX_FLAG, "--wait")
            pool.save_value("lab-00:work/out/1/value", "put\n")
            pool.run_checked("rm", "lab-00:work/out/2/value")
        open_gate(pool)
        assert wait_until_ended(pool, "reduce")["state"] == "completed"
        assert pool.run_checked("job", "results", "reduce", is_json=False).stdout == "map\n" * 5


def test_submission_reads_files_of_another_job(is_control):
    with start_job_pool() as pool:
        submit_job(pool, "map", "echo map > value", "--array=0-1", PREFIX_FLAG, "--wait")
        submit_job(pool, "nested", "echo nested > value", "--output-prefix=lab-00:work/out/nested/", "--wait")
        if not is_control:
            submit_job(pool, "other", "echo other > value", PREFIX_FLAG, "--wait")
        inputs = ["--each=lab-00:work/out/0", "--input=lab-00:work/out/nested/"]
        submit_job(pool, "reduce", "cat $JESPER_TASK_INPUT /input/0/value", "--after=map", *inputs, "--wait")
        assert pool.run_checked("job", "results", "reduce", is_json=False).stdout == "map\nnested\n"


def test_successor_ignores_copied_edit(is_control):
    """A copy and a restoration keep the attributes of a job's file. With --control the user puts the same values."""
    with start_job_pool() as pool:
        submit_job(pool, "old", "echo old > value", "--array=0-3", PREFIX_FLAG, "--wait")
        submit_job(pool, "map", "echo map > value", "--array=0-3", PREFIX_FLAG, "--wait")
        submit_job(pool, "fix", "echo fix > value", "--output-prefix=lab-00:work/fix/", "--wait")
        # This resubmission is no edit, although the client writes it.
        submit_job(pool, "old", "echo old > value", "--array=0-3", PREFIX_FLAG, "--wait")
        if is_control:
            pool.save_value("lab-00:work/out/1/value", "fix\n")
            pool.save_value("lab-00:work/out/2/value", "old\n")
        else:
            pool.run_checked("cp", "lab-00:work/fix/0/value", "lab-00:work/out/1/value")
            pool.run_checked("rm", "lab-00:work/out/2/value")
            pool.run_checked("restore", "lab-00:work/out/2/value", "--version=1")
        submit_job(pool, "reduce", "cat /input/*/value", "--after=map", "--input=lab-00:work/out/", "--wait")
        assert pool.run_checked("job", "results", "reduce", is_json=False).stdout == "map\nfix\nold\nmap\n"


def check_inputs_are_refused(is_control, names):
    with start_job_pool() as pool:
        for name in [names[0], "c/d" if is_control else names[1]]:
            pool.save_value(f"lab-00:work/in/{name}", name)
        flags = ["--wrap=cat $JESPER_TASK_INPUT > result", "--each=lab-00:work/in/", PREFIX_FLAG, "--wait"]
        result = pool.run_command("job", "submit", *flags)
        assert result.returncode == (0 if is_control else 2), result.stderr
        close_gate(pool)
        submit_job(pool, "gate", "true", *GATE_FLAGS)
        pool.run_checked("job", "submit", "--name=waiting", "--after=gate", *flags[:-1])
        open_gate(pool)
        status = wait_until_ended(pool, "waiting")
        assert status["state"] == "completed" if is_control else "share a directory" in status["error"], status


def test_task_directories_overlap(is_control):
    check_inputs_are_refused(is_control, ["a", "a/b"])


def test_results_write_one_file_for_two_tasks(is_control):
    check_inputs_are_refused(is_control, ["a/b", "a//b"])
