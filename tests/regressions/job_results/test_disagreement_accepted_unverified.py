"""A task on which three labs have disagreed must not be accepted without two equal results."""

from regressions.harness.jobs import get_job_status
from regressions.harness.pool import Pool

# With 5% sampling, the probability that none of 300 tasks is sampled is 2e-7.
RANDOM_TASK_COUNT = 300


def check_system(is_control):
    # The deterministic tasks confirm every node. The control has none.
    first_random_index = 0 if is_control else 100
    command = (
        f"if [ $JESPER_TASK_INDEX -lt {first_random_index} ]; then echo same; else od -An -N16 -tx8 /dev/urandom; fi"
    )
    with Pool("--labs", 7, "--nodes-per-lab", 1, "--allow-native", is_json=False, is_text=False) as pool:
        pool.start_all()
        array = f"0-{first_random_index + RANDOM_TASK_COUNT - 1}%6"
        submission = pool.run_command(
            "job", "submit", "--name", "mixed", "--wrap", command, "--array", array, "--attempts", 5, "--wait"
        )
        status = get_job_status(pool, "mixed")
        print(submission.stderr)
        if status["state"] == "failed" and "deterministic" in status["error"]:
            return None
        if status["state"] != "completed":
            raise RuntimeError(f"unexpected status {status}")
        results = pool.run_command("job", "results", "mixed")
        if results.returncode or results.stderr:
            return None
        rows = pool.query_json("job", "results", "mixed")[first_random_index:]
        return (
            f"expected a job that fails as not deterministic, because about {RANDOM_TASK_COUNT // 20} sampled tasks had "
            f"three different outputs; got exit code 0 without a warning, and {len(rows)} random outputs of which "
            f"{sum(row['is_confirmed'] for row in rows)} are confirmed"
        )


def test_disagreement_accepted_unverified(is_control):
    violation = check_system(is_control)
    assert not violation, violation
