"""Sponsors lower the quota far below a lab's usage. The lab then restarts its two nodes one at a time, as
docs/operations/upgrades.md describes. Deletes of live keys must still work.

With `--control` no node restarts.
"""

import json
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

KEY_COUNT, ROUND_COUNT = 150, 8
SETTLING_SECONDS = 45


def publish_amendment(pool, *options):
    path = pool.directory / "amendment.toml"
    result = pool.run_checked(
        "pool", "amend", *options, "-o", path, "--lab-dir", pool.directory / "lab-00", timeout="20s"
    )
    for index in range(1, 6):
        if not json.loads(result.stdout)["published"]:
            result = pool.run_checked(
                "pool", "sign", path, "--lab-dir", pool.directory / f"lab-0{index}", timeout="20s"
            )


def delete_keys(pool, indexes):
    """Returns the error messages of the deletes that fail."""
    with ThreadPoolExecutor(16) as executor:
        results = executor.map(
            lambda index: pool.run_command("rm", f"lab-00:raw/d/f{index:03}", timeout="10s"), indexes
        )
    return [result.stderr.strip() for result in results if result.returncode != 0]


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="past the load limit, a restart blocks deletes", strict=False)
def test_restart_past_load_limit_blocks_deletes(is_control):
    layout = ["--labs", "6", "--nodes-per-lab", "1", "--first-lab-nodes", "2", "--limit", "split_byte_count=1MB"]
    with Pool(*layout, timeout="3s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared", timeout="20s")
        source = pool.root / "source"
        source.mkdir()
        for index in range(KEY_COUNT):
            (source / f"f{index:03}").write_bytes(random.randbytes(200_000))
        pool.run_checked("sync", source, "lab-00:raw/d", timeout="30s")
        time.sleep(3)
        wait_until(lambda: not pool.get_status().get("problems", [None]), 40, 1)
        publish_amendment(pool, "--tier", "0,2MB,100")
        require(
            wait_until(lambda: "load limit" in json.dumps(pool.get_status()), 20, 1),
            "lab-00 is not past its load limit 20 s after the amendment",
        )
        time.sleep(3)
        for node in [] if is_control else ["lab-00.n00", "lab-00.n01"]:
            require(
                wait_until(lambda: pool.run_command("node", "ok-to-stop", node).returncode == 0, 30, 1),
                f"node ok-to-stop {node} does not pass within 30 s",
            )
            pool.stop_node(node, signal.SIGTERM)
            pool.start_node(node)
            time.sleep(3)
        restarted_at = time.monotonic()
        for round_index in range(ROUND_COUNT):
            indexes, seconds = range(round_index, KEY_COUNT, 10), time.monotonic() - restarted_at
            errors = delete_keys(pool, indexes)
            print(f"{seconds:.0f} s after the restarts: {len(errors)} of {len(indexes)} deletes failed", flush=True)
            if seconds >= SETTLING_SECONDS:
                break
            time.sleep(max(0, restarted_at + 12 * (round_index + 1) - time.monotonic()))
        assert not (errors), (
            f"expected every delete of a live key to succeed with all nodes up; {len(errors)} of {len(indexes)} "
            f"failed {seconds:.0f} s after the restarts: {errors[0][:300]}"
        )
