"""`put` must save a /proc file whose contents differ in each read. `--control` uses the constant /proc/version."""

from regressions.harness.pool import Pool


def check_put(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "raw")
        paths = (
            ["/proc/version"] if is_control else ["/proc/meminfo", "/proc/stat", "/proc/uptime", "/proc/self/status"]
        )
        results = {path: pool.run_command("put", path, "lab-00:raw/report") for path in paths}
        errors = {path: result.stderr for path, result in results.items() if result.returncode != 0}
        if errors:
            return f"expected {len(paths)} saved values; got {errors}"


def test_put_refuses_proc_file(is_control):
    violation = check_put(is_control)
    assert not violation, violation
