"""Retention must remove the deleted values of a namespace, also if the emptied namespace is then deleted."""

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

ADDRESS, TIMEOUT_SECONDS = "lab-00:patients/17", 50


def check_retention(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "patients", "--retention", "10s")
        pool.query_checked("put", "-", ADDRESS, input_bytes=b"a value that must expire")
        pool.query_checked("rm", "-r", "lab-00:patients")
        if not is_control and "retention" in pool.run_command("namespace", "delete", "patients").stderr:
            return None

        def is_expired():
            pool.query_checked("gc")
            return pool.run_command("get", "--version", 1, ADDRESS).returncode == 3

        if not wait_until(is_expired, TIMEOUT_SECONDS, 2):
            return f"expected the value to be removed 10 s after its deletion; got it from `get --version 1` after {TIMEOUT_SECONDS} s and repeated `gc`"


def test_namespace_delete_stops_retention(is_control):
    violation = check_retention(is_control)
    assert not violation, violation
