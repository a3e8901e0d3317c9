"""jesper-bench starts 20,000 updates per second on a healthy pool of 60 labs, without open connections. No operation may
be refused.

With `--control`, `--warmup 10s` opens the connections before the measured load starts.
"""

import json
import resource
import subprocess
import tempfile
from pathlib import Path

import pytest

from regressions.harness.nodes import BENCH_BINARY, BINARY
from regressions.harness.support import require

BENCH_ARGUMENTS = ["--json", "run", "peak", "--labs", "60", "--rate", "20000", "--duration", "14s", "--seed", "1"]
# The load opens about 10,000 sockets. A lower limit would make the dials wait for evictions.
MIN_OPEN_FILE_LIMIT = 16384
# The stall refuses over 20,000 operations. Other programs' CPU load can cause a few refusals.
MAX_REFUSAL_COUNT = 1000
POOL_WINDOW_ERROR = "the pool: is overloaded"


@pytest.mark.needs_quiet_machine
def test_cold_client_refuses_everything(is_control):
    directory = Path(tempfile.gettempdir())
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    require(
        (hard_limit >= MIN_OPEN_FILE_LIMIT),
        f"expected a hard RLIMIT_NOFILE of at least {MIN_OPEN_FILE_LIMIT}; got {hard_limit}",
    )
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    command = [
        BENCH_BINARY,
        *BENCH_ARGUMENTS,
        "--jesper",
        BINARY,
        "--dir",
        directory / "pool",
        *(["--warmup", "10s"] if is_control else []),
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300)
    require((result.returncode == 0), f"jesper-bench exited with {result.returncode}: {result.stderr[-1000:]}")
    report = json.loads(result.stdout)
    refusal_counts = {kind: summary["counts"].get("refused", 0) for kind, summary in report["operations"].items()}
    first_gets = report["timeline"]["0"]["get"]
    print(
        f"refused: {refusal_counts}; gets in second 0: p50 {first_gets['p50_us'] // 1000} ms, p99 {first_gets['p99_us'] // 1000} ms"
    )
    refusal_count = sum(refusal_counts.values())
    if refusal_count <= MAX_REFUSAL_COUNT:
        return
    errors = [
        error for examples in report["error_examples"].values() for error in examples if POOL_WINDOW_ERROR in error
    ]
    require(errors, f"the refusals are not from the pool window: {report['error_examples']}")
    raise AssertionError(f"expected at most {MAX_REFUSAL_COUNT} refused operations; got {refusal_count}: {errors[0]!r}")
