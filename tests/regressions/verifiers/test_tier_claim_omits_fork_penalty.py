"""A lab under a fork penalty exports a tier claim. `verify` must not state its tier without naming that limit."""

import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until
from regressions.harness.traces import fork_shard, replay_trace


def check_claim(is_control):
    with Pool(
        "--labs", 6, "--nodes-per-lab", 1, "--min-requesters", 1, "--tier", "0,1GB,100", "--tier", "3,9GB,1000"
    ) as pool:

        def get_tier():
            return next(row for row in pool.query_json("tier", "lab-00") if row.get("lab") == "lab-00")["tier"]

        pool.start_all()
        replay_trace(
            pool, [{"op": "task", "lab": 1, "task": f"t{index}", "worker": 0, "attempt": 0} for index in range(4)]
        )
        require(wait_until(lambda: get_tier() == 1, 30), "lab-00 did not earn tier 1")
        if not is_control:
            require(fork_shard(pool, 0, "data", "key"), "the fork caused no evidence")
        if pool.run_command("tier", "lab-00", "--export", pool.root / "claim").returncode:
            return None if not is_control else "expected a claim, got a refusal"
        output = subprocess.run(
            [pool.binary, "verify", pool.root / "claim", "--pool", pool.directory / "lab-01" / "pool.toml"],
            capture_output=True,
            text=True,
        )
        print(output.stdout, output.stderr)
        if get_tier() == 0 and output.returncode == 0 and "penalt" not in output.stdout + output.stderr:
            return f"expected tier 0, a refusal or a statement about penalties, got {output.stdout.strip()!r}"


def test_tier_claim_omits_fork_penalty(is_control):
    violation = check_claim(is_control)
    assert not violation, violation
