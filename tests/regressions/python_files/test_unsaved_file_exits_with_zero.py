"""Programs write a file that they, or their library, never close. With `--control`, each closes its file."""

import os
import subprocess
import sys

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result

PREAMBLE = """
import fsspec, gzip, multiprocessing, sys
filesystem, prefix, is_control = fsspec.filesystem("jesper", timeout=60), sys.argv[1], sys.argv[2] == "True"
"""
PROGRAMS_BY_KEY = {
    "schema.sql": """
import duckdb
duckdb.register_filesystem(filesystem)
duckdb.sql("create table samples as select 1 as kelvin")
copy = f"copy samples to 'jesper://{prefix}/schema.sql' (format csv)"
duckdb.sql(copy if is_control else f"export database 'jesper://{prefix}'")
""",
    "a.csv.zip": """
import pandas
frame, url = pandas.DataFrame({"kelvin": [1]}), f"jesper://{prefix}/a.csv.zip"
if is_control:
    frame.to_csv(url, storage_options={"timeout": 60})
else:
    frame.to_csv(f"zip://a.csv::{url}", storage_options={"zip": {"mode": "w"}, "jesper": {"timeout": 60}})
""",
    "a.gz": """
file = filesystem.open(f"{prefix}/a.gz", "wb")
with gzip.open(file, "wt") as text:
    text.write("value")
if is_control:
    file.close()
""",
    "log": """
def write_log():
    global file
    file = filesystem.open(f"{prefix}/log", "w")
    print("value", file=file, flush=True)
    if is_control:
        file.close()
process = multiprocessing.get_context("fork").Process(target=write_log)
process.start()
process.join()
sys.exit(process.exitcode)
""",
}


def test_unsaved_file_exits_with_zero(is_control):
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        options = {"env": os.environ | {"JESPER_CONFIG": str(pool.get_config())}, "capture_output": True, "text": True}
        for index, (key, program) in enumerate(PROGRAMS_BY_KEY.items()):
            prefix = f"lab-00:raw/{index}"
            command = [sys.executable, "-c", PREAMBLE + program, prefix, str(is_control)]
            result = subprocess.run(command, check=False, **options)
            is_saved = pool.run_command("stat", f"{prefix}/{key}").returncode == 0
            is_reported = f"'{prefix}/{key}' is not saved" in result.stderr
            expected = (0, False) if is_saved or is_control else (1, True)
            assert (result.returncode, is_reported) == expected, f"{key}: {describe_result(result)}"
            assert is_saved or not is_control
