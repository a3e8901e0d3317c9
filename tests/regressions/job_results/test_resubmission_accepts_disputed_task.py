"""A task on which three labs disagreed must not be accepted from one lab after a resubmission. `--control` uses `--verify all`."""

import time

from regressions.harness.pool import Pool
from regressions.harness.support import require

# Only task 0 is not deterministic. Before `slow_time` it is its worker's first result, which is always run again.
# After `slow_time` it is slower than the other tasks, which confirm its worker first.
COMMAND = """if [ "$JESPER_TASK_INDEX" != 0 ]; then sleep 3; echo constant; exit; fi
if [ "$(date +%s)" -ge {slow_time} ]; then sleep 20; fi; date +%N"""
# The disputed task is sampled again with a probability of 5%.
MAX_JOB_COUNT = 2


def check_scenario(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", "--job-slots=8") as pool:
        pool.start_all()
        for job_index in range(1 if is_control else MAX_JOB_COUNT):
            name, slow_time = f"job-{job_index}", int(time.time()) + 12
            arguments = ["job", "submit", "--name", name, "--array=0-19", "--attempts=1", "--wait"]
            arguments += ["--wrap", COMMAND.format(slow_time=slow_time), *(["--verify=all"] if is_control else [])]
            first = pool.query_json(*arguments)[0]
            require("not deterministic" in (first["error"] or ""), f"the first submission gave {first}")
            time.sleep(max(0, slow_time - time.time()))
            second = pool.query_json(*arguments)[0]
            results = pool.query_json("job", "results", name, "--task=0")
            if results and not results[0]["is_confirmed"]:
                result = pool.run_command("job", "results", name)
                return (
                    f"task 0 failed with {first['first_failure']['cause']!r}, and was then accepted from "
                    f"{results[0]['worker']} alone; the job is {second['state']}, and `job results` has exit code "
                    f"{result.returncode} and stderr {result.stderr!r}"
                )
        return None


def test_resubmission_accepts_disputed_task(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
