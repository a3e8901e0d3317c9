"""Operations that only `jesper-bench replay` can send."""

import json
import subprocess
import tempfile
from pathlib import Path

from .nodes import BENCH_BINARY
from .support import require


def replay_trace(pool, lines, *options):
    """Runs `lines` with `jesper-bench replay`, and returns the history."""
    with tempfile.TemporaryDirectory(dir=pool.root) as directory:
        trace, history = Path(directory, "trace"), Path(directory, "history")
        trace.write_text("".join(json.dumps({"at_us": 0, **line}) + "\n" for line in lines))
        result = subprocess.run(
            [
                BENCH_BINARY,
                "replay",
                f"--dir={pool.directory}",
                f"--history={history}",
                "--threads=2",
                "--partial",
                *options,
                trace,
            ],
            capture_output=True,
            text=True,
            timeout=170,
        )
        require(history.exists(), f"jesper-bench wrote no history: {result.stderr}")
        return [json.loads(line) for line in history.read_text().splitlines()]


def fork_shard(pool, lab_index, namespace, key, seed=2):
    """Makes the lab sign two values for one counter, and returns the evidence ids against it."""
    line = {"op": "equivocate", "lab": lab_index, "namespace": namespace, "key": key, "size": 16, "seed": seed}
    (outcome,) = replay_trace(pool, [line])
    require(outcome["status"] == "ok", f"the fork was not delivered: {outcome}")
    lab = f"lab-{lab_index:02}"
    return [row["id"] for row in pool.query_json("evidence", "list", lab=lab) if row["offender"] == lab]
