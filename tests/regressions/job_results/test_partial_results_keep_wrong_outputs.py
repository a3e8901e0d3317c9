"""`job results --partial -o` must not leave a result that it reports as skipped in the output directory."""

import time

from regressions.harness.jobs import get_job_status
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait, wait_until

FAULTY_NODE = "lab-01.n00"
SYSTEM_DIRECTORY = "/usr/share/common-licenses"
COMMAND = f"sleep 0.3; if [ -e {SYSTEM_DIRECTORY}/faulty ]; then echo wrong; else echo right; fi"


def check_system(is_control):
    with Pool("--labs", 7, "--nodes-per-lab", 1, "--allow-native", is_json=False, is_text=False) as pool:
        # Only the faulty node sees this directory, in a mount namespace of its own.
        replacement = pool.write_file("replacement/empty", "").parent
        prefix = ["unshare", "--mount", "sh", "-c", f'mount --bind {replacement} {SYSTEM_DIRECTORY} && exec "$@"', "sh"]
        for node in pool.nodes:
            pool.start_node(node, prefix if node == FAULTY_NODE else ())
        if measure_wait(pool.is_healthy, 60) is None:
            raise RuntimeError("the pool is not healthy 60 s after its start")
        download = lambda: pool.run_command("job", "results", "sweep", "--partial", "-o", "results")
        list_wrong_files = lambda: [
            path.name for path in (pool.root / "results").glob("*.out") if path.read_text() != "right\n"
        ]
        pool.run_checked("job", "submit", "--name", "sweep", "--wrap", COMMAND, "--array", "0-2999%12")
        wait_until(lambda: get_job_status(pool, "sweep").get("accepted_count", 0) > 60, 60)
        (replacement / "faulty").touch()

        def is_excluded():
            if not is_control:
                download()
            return get_job_status(pool, "sweep").get("excluded_labs")

        if measure_wait(is_excluded, 120, 0.2) is None:
            raise RuntimeError("the faulty lab was not excluded")
        pool.run_command("job", "cancel", "sweep")
        time.sleep(2)
        result = download()
        print(result.stderr)
        if result.returncode == 0 and list_wrong_files():
            return f"expected no output of the excluded lab after `--partial -o`, got exit code 0 and {len(list_wrong_files())} wrong files"


def test_partial_results_keep_wrong_outputs(is_control):
    violation = check_system(is_control)
    assert not violation, violation
