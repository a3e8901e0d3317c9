"""A native task whose standard output passes through a process substitution must return all of it, or fail."""

from regressions.harness.pool import Pool

LINE_COUNT = 200_000
EXPECTED_OUTPUT = "".join(f"{number}\n" for number in range(1, LINE_COUNT + 1)).encode()
TEE_TASK_COUNT = 100


def check_system(is_control):
    if is_control:
        sort_script, tee_script = f"seq {LINE_COUNT} -1 1 | sort -n", "echo result 42 | tee run.log"
    else:
        sort_script = f"exec > >(sort -n)\nseq {LINE_COUNT} -1 1"
        tee_script = "exec > >(tee run.log)\necho result 42"
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--allow-native", is_json=False, is_text=False) as pool:
        pool.start_all()
        pool.write_file("sort.sh", f"#!/bin/bash\n{sort_script}\n")
        pool.write_file("tee.sh", f"#!/bin/bash\n{tee_script}\n")
        failures = []
        if pool.run_command("job", "submit", "sort.sh", "--verify", "all", "--wait").returncode == 0:
            output = pool.run_checked("job", "results", "sort.sh").stdout
            if output != EXPECTED_OUTPUT:
                failures.append(
                    f"sort.sh completed under --verify all with {len(output)} of {len(EXPECTED_OUTPUT)} bytes"
                )
        elif is_control:
            raise RuntimeError("the control job sort.sh failed")
        array = f"0-{TEE_TASK_COUNT - 1}"
        if pool.run_command("job", "submit", "tee.sh", "--array", array, "--verify", "none", "--wait").returncode == 0:
            line_count = pool.run_checked("job", "results", "tee.sh").stdout.count(b"result 42\n")
            if line_count != TEE_TASK_COUNT:
                failures.append(
                    f"tee.sh completed with {TEE_TASK_COUNT - line_count} of {TEE_TASK_COUNT} outputs empty"
                )
        return failures and f"expected whole outputs or a failed job, got: {'; '.join(failures)}"


def test_background_output_truncated(is_control):
    violation = check_system(is_control)
    assert not violation, violation
