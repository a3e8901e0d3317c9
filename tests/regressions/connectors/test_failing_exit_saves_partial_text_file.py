import subprocess
import sys

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require

PROGRAM = """
import fsspec, sys
def write_table():
    file = fsspec.filesystem("jesper", config=sys.argv[1], timeout=60).open("lab-00:raw/a", "w")
    file.write("partial")
    file.write({}["missing"])
    file.close()
try:
    write_table()
except KeyError:
    """


def test_failing_exit_saves_partial_text_file(is_control):
    """The handler calls `sys.exit(1)`. With `--control`, it raises the error again."""
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        pool.save_value("lab-00:raw/a", "old")
        program = PROGRAM + ("raise" if is_control else "sys.exit(1)")
        result = subprocess.run([sys.executable, "-c", program, pool.get_config()], capture_output=True, text=True)
        require(result.returncode == 1, describe_result(result))
        value = pool.get_value("lab-00:raw/a", None, "60s")
        assert value == (0, "old"), f"expected the old value; got {value} after {describe_result(result)}"
