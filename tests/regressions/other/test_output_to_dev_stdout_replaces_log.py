"""`get -o /dev/stdout` must not make the rest of a script's redirected output disappear.

`--control` passes `-o -`.
"""

import subprocess

from regressions.harness.pool import Pool


def check_output(pool, is_control):
    pool.run_checked("namespace", "create", "raw")
    pool.run_checked("put", "-", "lab-00:raw/sample", input_text="12.5\n")
    path = pool.root / "job.log"
    script = '{ echo before; "$0" --config "$1" get lab-00:raw/sample -o "$2" && echo after; } >> "$3"'
    result = subprocess.run(
        ["sh", "-c", script, pool.binary, str(pool.get_config()), "-" if is_control else "/dev/stdout", path]
    )
    if result.returncode or path.read_text() == "before\n12.5\nafter\n":
        return []
    return [f"expected 'before\\n12.5\\nafter\\n' or an error; got exit code 0 and {path.read_text()!r}"]


def test_output_to_dev_stdout_replaces_log(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_output(pool, is_control)
    assert not violation, violation
