"""A possible loss removes the files that the first tasks of a running job have saved, but not the job's own records.
After `accept-loss`, the job must run those tasks again or fail, so that a job with `--after` never reads a part of its
files as the whole.

With `--control` the two surviving replicas stay up, so the possible loss loses no write.
"""

import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.possible_loss import delete_watermarks, erase_disks_and_accept_loss
from regressions.harness.support import require, wait_until

TASK_COUNT, NAMES = 12, [f"{index:02}" for index in range(20)]
LAYOUT = ["--labs=16", "--nodes-per-lab=1", "--first-lab-nodes=2", "--limit=split_record_count=8", "--allow-native"]


@pytest.mark.needs_quiet_machine
def test_reduce_omits_lost_files(is_control):
    with Pool(*LAYOUT, timeout="3s") as pool:

        def find_separate_name():
            job_replicas = {
                node
                for key in ("_jobs/files", "_jobs/queue", "_receipts/8")
                for node in pool.locate_key(f"lab-00:{key}", timeout="60s")["replicas"]
            }
            return next(
                (
                    name
                    for name in NAMES
                    if job_replicas.isdisjoint(pool.locate_key(f"lab-00:raw/{name}/", timeout="60s")["replicas"])
                ),
                None,
            )

        def get_job_status(name):
            delete_watermarks(pool)
            return (pool.query_json("job", "status", name, timeout="10s") or [{}])[0]

        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared", timeout="20s")
        for name in NAMES:
            pool.run_checked("put", "-", f"lab-00:raw/{name}", input_text="1", timeout="20s")
        wait_until(find_separate_name, 90, 2)
        time.sleep(3)
        require(name := find_separate_name(), "every shard shares a replica with that of the job's records")
        prefix = f"lab-00:raw/{name}/"
        replicas = pool.locate_key(prefix, timeout="60s")["replicas"]
        for node in [] if is_control else replicas[:2]:
            pool.stop_node(node)
        pool.run_checked(
            "job",
            "submit",
            "--name=count",
            "--wrap=sleep 3; echo 1 > count",
            f"--array=1-{TASK_COUNT}%1",
            "--output-prefix",
            prefix,
            timeout="20s",
        )
        pool.run_checked(
            "job",
            "submit",
            "--name=sum",
            "--after=count",
            "--wrap=cat /input/*/count | wc -l",
            "--input",
            prefix,
            timeout="20s",
        )
        require(
            wait_until(lambda: len(pool.query_json("ls", prefix)) >= 2, 90),
            f"no task has saved its file: {get_job_status('count')}",
        )
        delete_watermarks(pool)
        erase_disks_and_accept_loss(pool, replicas[2:])
        delete_watermarks(pool)
        require(
            wait_until(lambda: get_job_status("sum").get("state") in ("completed", "failed"), 300, 2),
            f"the pipeline has not ended: {get_job_status('count')}",
        )
        print(get_job_status("count"), get_job_status("sum"), sep="\n")
        print(
            "results of count:",
            len(pool.query_json("job", "results", "count", timeout="20s")),
            "files:",
            len(pool.query_json("ls", prefix, timeout="20s")),
        )
        result = pool.run_command("job", "results", "sum", "-o", pool.root / "sum", timeout="20s")
        assert not (result.returncode == 0 and (total := int((pool.root / "sum/0.out").read_text())) != TASK_COUNT), (
            f"expected the total {TASK_COUNT} or a failed job; both jobs completed, and the total is {total}"
        )
