"""One `put_many` holds 4,000 keys that are past the tree depth limit, so each must be refused as invalid. Meanwhile
another client of the lab puts one key of another namespace ten times a second. Those puts must be saved, and the
writer's node must keep answering.

With `--control` the batch has 4,000 valid keys of the same lengths.
"""

import collections
import threading
import time

import jesper
import pytest

from regressions.harness.pool import Pool

MAX_SILENCE_SECONDS = 5


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="puts past the depth limit keep the core thread", strict=False)
def test_refused_puts_freeze_writer(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--first-lab-nodes", "2", timeout="3s") as pool:
        pool.start_all()
        config = str(pool.directory / "lab-00" / "client.toml")
        client, other_client = jesper.Client(config), jesper.Client(config)
        client.create_namespace("raw", shared=True)
        client.create_namespace("other", shared=True)
        keys = ["a" * length for length in range(1, 354)]
        batch_keys = [f"{'a' * 1000}{index:04}" for index in range(4000)]
        client.put_many(
            ((f"lab-00:raw/{key}", b"v") for key in keys[: 10 if is_control else None]), return_exceptions=True
        )

        stop_event, put_errors, latencies = threading.Event(), [], []

        def put_other_key():
            while not stop_event.wait(0.1):
                start = time.monotonic()
                try:
                    other_client.put("lab-00:other/key", b"v")
                except jesper.JesperError as error:
                    put_errors.append(str(error).split(". Next step")[0])
                latencies.append(time.monotonic() - start)

        thread = threading.Thread(target=put_other_key)
        thread.start()
        start = time.monotonic()
        results = client.put_many(((f"lab-00:raw/{key}", b"v") for key in batch_keys), return_exceptions=True)
        print(
            f"the batch took {time.monotonic() - start:.1f} s:",
            dict(collections.Counter(type(result).__name__ for result in results)),
        )
        batch_end, healthy_count = time.monotonic(), 0
        while healthy_count < 3 and time.monotonic() - batch_end < 200:
            healthy_count = healthy_count + 1 if pool.get_status().get("reachable_node_count") == len(pool.nodes) else 0
            time.sleep(1)
        recovery_seconds = time.monotonic() - batch_end - 3
        stop_event.set()
        thread.join()
        print(
            f"{len(latencies)} other puts, the slowest in {max(latencies):.1f} s; all nodes answered {recovery_seconds:.0f} s after the batch"
        )
        assert not (put_errors) and (max(latencies) <= MAX_SILENCE_SECONDS), (
            f"expected each put of the other namespace to be saved within {MAX_SILENCE_SECONDS} s; {len(put_errors)} failed, the slowest "
            f"took {max(latencies):.1f} s, and a node was unreachable until {recovery_seconds:.0f} s after the batch: {put_errors[:1]}"
        )
