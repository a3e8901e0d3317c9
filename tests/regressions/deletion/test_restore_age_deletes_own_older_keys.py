import subprocess
import time

from regressions.harness.clock_faults import build_clock_environment
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require


def check_restore(offset_seconds, has_outage):
    """One client with a constant clock offset writes and restores. `--control` uses a correct clock."""
    with Pool(timeout="60s", is_json=False) as pool:

        def run_client(*arguments, value=""):
            command, environment = pool.build_command(*arguments), build_clock_environment(offset_seconds)
            return subprocess.run(command, env=environment, input=value, capture_output=True, text=True)

        def save_value(name, value):
            result = run_client("put", "-", f"lab-00:raw/run/{name}", value=value)
            require(result.returncode == 0, describe_result(result))

        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        save_value("untouched", "good")
        save_value("overwritten", "good")
        time.sleep(20)
        restore_time = time.monotonic()
        if has_outage:
            pool.stop_nodes(pool.nodes)
            time.sleep(30)
            pool.start_all()
        time.sleep(15)
        save_value("overwritten", "mistake")
        age = f"{round(time.monotonic() - restore_time)}s"
        result = run_client("restore", "-r", "lab-00:raw/run", "--before", age, "--delete")
        values = [pool.get_value(f"lab-00:raw/run/{name}", None, "60s") for name in ("untouched", "overwritten")]
        # Attested ages omit an outage, and can be late.
        may_refuse = offset_seconds > 0 or has_outage
        is_refused = may_refuse and result.returncode == 1 and "raw/run/overwritten" in result.stderr
        assert values == [(0, "good"), (0, "mistake" if is_refused else "good")], (
            f"--before {age} gave {describe_result(result)} and {values}"
        )


def test_restore_age_deletes_own_older_keys(is_control):
    check_restore(0 if is_control else 25, has_outage=False)


def test_restore_age_deletes_own_keys_after_outage(is_control):
    check_restore(0 if is_control else 120, has_outage=True)
