"""After `job delete`, the same submission must not get another job id, under which it would earn receipts again.

`--control` submits another job, which keeps the program's record.
"""

from regressions.harness.pool import Pool


def test_deleted_job_counts_twice(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        pool.write_file("task.sh", "echo $JESPER_TASK_INDEX\n")
        arguments = ["job", "submit", "task.sh", "--array=0-2", "--wait"]
        job_id = pool.query_json(*arguments)[0]["job_id"]
        if is_control:
            pool.run_checked(*arguments, "--name=other")
        pool.run_checked("job", "delete", job_id)
        result = pool.run_command(*arguments)
        assert result.returncode != 0 or job_id in result.stdout, f"expected job {job_id}; got {result.stdout}"
