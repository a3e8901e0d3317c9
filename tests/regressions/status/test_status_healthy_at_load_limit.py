"""`status` must report the replicas that refuse an owner past its load limit. The control stays below the limit."""

import jesper

from regressions.harness.pool import Pool
from regressions.harness.support import describe_status, wait_until


def test_status_healthy_at_load_limit(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--tier=0,20MB,1000", "--limit=split_byte_count=2MiB") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
        client = jesper.Client(str(pool.get_config()), timeout=8)
        for batch_index in range(1 if is_control else 500):
            items = [(f"lab-00:data/{batch_index}/{index}", b"1") for index in range(100)]
            results = client.put_many(items, return_exceptions=True)
            if any(word in str(result) for result in results for word in ["full disk", "quota"]):
                break

        def is_reported():
            return any("lab-00, which is past" in problem["description"] for problem in pool.list_problems("disk_full"))

        assert wait_until(lambda: is_reported() != is_control, 60), describe_status(pool.get_status())
