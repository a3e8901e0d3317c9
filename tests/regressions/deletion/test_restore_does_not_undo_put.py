"""`restore ADDRESS` must undo the key's last put, also if the key was deleted before that put."""

from regressions.harness.pool import Pool

ADDRESS = "lab-00:raw/result"


def check_restore(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "raw", "--shared")
        pool.query_checked("put", "-", ADDRESS, input_bytes=b"a withdrawn value")
        if not is_control:
            pool.query_checked("rm", ADDRESS)
        before = pool.run_command("get", ADDRESS)
        pool.query_checked("put", "-", ADDRESS, input_bytes=b"a mistake")
        restoration = pool.run_command("restore", ADDRESS)
        after = pool.run_command("get", ADDRESS)
        if restoration.returncode == 0 and (after.returncode, after.stdout) != (before.returncode, before.stdout):
            return (
                f"expected the state before the last put (`get` exits with {before.returncode}), or a refusal; "
                f"got exit code 0 from `restore`, and the value {after.stdout}"
            )


def test_restore_does_not_undo_put(is_control):
    violation = check_restore(is_control)
    assert not violation, violation
