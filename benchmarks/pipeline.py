"""Times a split, map and reduce with pandas on a dev pool, against the same programs on this machine.

Both sides run at most `--parallel` programs at once. Each round has new data, and the results are compared.
"""

import argparse
import os
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from pool import Pool, start_pool

PYTHON = "/usr/bin/python3"
PROGRAMS = {
    "split.py": """import sys, pandas
table = pandas.read_csv(sys.argv[1])
for part, rows in table.groupby(table["sample"] % 16):
    rows.to_csv(f"part-{part:02}.csv", index=False)
""",
    "map.py": """import os, numpy, pandas
table = pandas.read_csv(os.environ["JESPER_TASK_INPUT"])
numpy.sqrt(table["value"]).groupby(table["sample"]).sum().to_csv("sums.csv")
""",
    "reduce.py": """import glob, sys, pandas
tables = [pandas.read_csv(path) for path in sorted(glob.glob(sys.argv[1] + "/*/sums.csv"))]
pandas.concat(tables).sort_values("sample").to_csv("result.csv", index=False)
""",
}


def run_locally(directory: Path, round_name: str, parallel_count: int) -> bytes:
    def run_program(name: str, output_name: str, *arguments: Path, task_input: Path | None = None) -> None:
        output_directory = directory / round_name / output_name
        output_directory.mkdir(parents=True)
        variables = {"PYTHONPATH": str(directory / "packages"), "OMP_NUM_THREADS": "1"}
        variables["JESPER_TASK_INPUT"] = str(task_input)
        subprocess.run([PYTHON, directory / name, *arguments], cwd=output_directory, env=variables, check=True)

    run_program("split.py", "parts", directory / "table.csv")
    with ThreadPoolExecutor(parallel_count) as threads:
        parts = (directory / round_name / "parts").iterdir()
        list(threads.map(lambda part: run_program("map.py", f"sums/{part.name}", task_input=part), parts))
    run_program("reduce.py", "result", directory / round_name / "sums")
    return (directory / round_name / "result/result.csv").read_bytes()


def run_on_pool(pool: Pool, directory: Path, round_name: str, parallel_count: int) -> bytes:
    def submit_job(name: str, output_name: str, *arguments: str) -> None:
        flags = ["--verify=none", f"--environment={directory / 'packages'}", f"--output-prefix={root}/{output_name}/"]
        pool.run_command("job", "submit", directory / name, *flags, *arguments)

    root = f"lab-00:work/{round_name}"
    submit_job("split.py", "parts", "/input/table.csv", f"--input={root}/table.csv")
    submit_job("map.py", "sums", "--after=split.py", f"--each={root}/parts/0/", f"--array=%{parallel_count}")
    submit_job("reduce.py", "result", "/input", "--after=map.py", f"--input={root}/sums/", "--wait")
    return pool.run_command("get", f"{root}/result/0/result.csv")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jesper", type=Path, default=Path("target/release/jesper"))
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--parallel", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=5, help="in the first one, no worker has the environment")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        install = [sys.executable, "-m", "pip", "install", "--quiet", f"--target={directory / 'packages'}", "pandas"]
        subprocess.run(install, check=True)
        for name, source in PROGRAMS.items():
            (directory / name).write_text(source)
        layout = ["--labs=6", "--nodes-per-lab=1"]
        with start_pool(arguments.jesper.resolve(), directory / "pool", *layout) as pool:
            pool.run_command("namespace", "create", "work", "--shared")
            print(f"{len(os.sched_getaffinity(0))} cores\nround  local_s  pool_s  ratio")
            for index in range(arguments.rounds):
                rows = (f"{random.randrange(1000)},{random.random()}\n" for _ in range(arguments.rows))
                (directory / "table.csv").write_text("sample,value\n" + "".join(rows))
                pool.run_command("put", directory / "table.csv", f"lab-00:work/round-{index}/table.csv")
                started_at = time.monotonic()
                expected = run_locally(directory, f"round-{index}", arguments.parallel)
                local_seconds = time.monotonic() - started_at
                actual = run_on_pool(pool, directory, f"round-{index}", arguments.parallel)
                pool_seconds = time.monotonic() - started_at - local_seconds
                if actual != expected:
                    sys.exit(f"round {index}: the pool's result differs from the local one")
                print(
                    f"{index:5} {local_seconds:8.2f} {pool_seconds:7.2f} {pool_seconds / local_seconds:6.2f}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
