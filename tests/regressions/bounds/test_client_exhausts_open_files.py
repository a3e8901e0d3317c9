"""`ls` reads 128 shards on 70 nodes under a hard limit of 40 open files. The control has 1,024."""

import subprocess

from regressions.harness.nodes import BENCH_BINARY
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result

RECORD_COUNT = 1000


def test_client_exhausts_open_files(is_control):
    with Pool("--labs=7", "--nodes-per-lab=10", timeout="60s") as pool:
        pool.start_all()
        load = f"run uniform --owners=1 --value-size=16 --duration=0s --preload={RECORD_COUNT} --shards=128"
        subprocess.run([BENCH_BINARY, *load.split(), "--dir", pool.directory], check=True)
        command = ["prlimit", f"--nofile={1024 if is_control else 40}", *pool.build_command("ls", "lab-00:bench/")]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 0, describe_result(result)
        assert len(result.stdout.splitlines()) == RECORD_COUNT
