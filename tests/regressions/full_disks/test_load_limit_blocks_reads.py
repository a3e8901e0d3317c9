"""Small records take an owner past its load limit on every replica. Its keys must stay readable, and purges must apply.

The control stays below the limit.
"""

import signal

import jesper

from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

BATCH_SIZE = 100


def check_scenario(is_control, has_reboot):
    with Pool(
        "--labs", 6, "--nodes-per-lab", 1, "--tier", "0,10000000,100", "--limit", "split_byte_count=4000000"
    ) as pool:
        pool.start_all()
        for lab in ["lab-00", "lab-01", "lab-02"]:
            client = jesper.Client(str(pool.get_config(lab)), timeout=8)
            client.create_namespace("data", shared=True)
            for batch_index in range(1 if is_control else 500):
                items = [(f"{lab}:data/{batch_index}/{index}", b"1") for index in range(BATCH_SIZE)]
                results = client.put_many(items, return_exceptions=True)
                if errors := [result for result in results if isinstance(result, Exception)]:
                    break
            require(is_control or errors, "no put was refused")
            print(f"{lab}: batch {batch_index}: {errors[:1]}")
            if has_reboot:
                pool.stop_nodes(pool.nodes, signal.SIGTERM)
                pool.start_nodes(pool.nodes)
            for arguments in [("ls", f"{lab}:data/"), ("rm", "--purge", f"{lab}:data/0/0")]:

                def has_succeeded(arguments=arguments, lab=lab):
                    # A second purge of one key raises its charge, so the first must not time out during the restart.
                    return pool.run_command(*arguments, lab=lab, timeout="90s" if has_reboot else "10s").returncode == 0

                assert wait_until(has_succeeded, 30, 1), f"{arguments} is refused with every node up"


def test_load_limit_blocks_reads(is_control):
    check_scenario(is_control, has_reboot=False)


def test_reboot_past_load_limit(is_control):
    check_scenario(is_control, has_reboot=True)
