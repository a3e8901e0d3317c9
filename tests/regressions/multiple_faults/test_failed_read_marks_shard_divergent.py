"""A replica returns after 700 commits, while the writer's reads of its log fail with ENOMEM for 4 s.

No member lies and no byte is damaged. With --control the reads do not fail.
"""

import os
import signal
import time

import jesper

from regressions.harness.disk_faults import inject_fault
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

ADDRESS, ERROR_NAME = "lab-00:data/key", os.environ.get("READ_ERROR", "ENOMEM")
MAX_ATTEMPT_COUNT = 5


def check_recovery(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--first-lab-nodes", 2) as pool:
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=20)
        client.create_namespace("data", shared=True)
        client.put(ADDRESS, b"before")
        location = pool.locate_key(ADDRESS)
        writer, replica = location["writer"], location["replicas"][0]
        for _ in range(MAX_ATTEMPT_COUNT):
            time.sleep(2)
            pool.stop_node(replica, signal.SIGTERM)
            for index in range(700):
                client.put(f"lab-00:data/{index}", b"value")
            time.sleep(2)
            tracer = (
                None if is_control else inject_fault(pool, writer, "jesper", "pread64,preadv2", f"error={ERROR_NAME}")
            )
            pool.start_node(replica)
            time.sleep(4)
            if is_control:
                break
            tracer.terminate()
            tracer.wait()
            if "INJECTED" in (pool.root / f"{writer}.trace").read_text():
                break
        if pool.processes[writer].poll() is not None:
            pool.start_node(writer)
        put_value = lambda: pool.run_command("put", "-", ADDRESS, input_text="after", timeout="5s")
        duration = measure_wait(lambda: put_value().returncode == 0, 20)
        print(f"last put: {put_value().stderr.strip()}")
        pool.stop_node(writer, signal.SIGTERM)
        pool.start_node(writer)
        time.sleep(5)
        print(f"log of {writer}:\n{pool.read_log(writer)[-1200:]}")
        problems = [problem for problem in pool.describe_problems() if problem.startswith("divergent_shard")]
        if duration is not None and not problems:
            return None
        return (
            f"expected a saved put and no divergent_shard after the read errors ended; got "
            f"{'no saved put in 20 s' if duration is None else 'a saved put'}, and after a restart of {writer}: {problems}"
        )


def test_failed_read_marks_shard_divergent(is_control):
    violation = check_recovery(is_control)
    assert not violation, violation
