"""One system call of a replica's start fails once. No byte is damaged, so the start may fail but must discard nothing.

With `--control` the call is traced but succeeds.
"""

import signal

from regressions.harness.pool import Pool
from regressions.harness.support import require, require_within

ADDRESS = "lab-00:data/key"
SEGMENT = "0000000000000000.segment"
# The file, the system call, and the result of its first calls.
FAULTS = [
    (f"{SEGMENT}.parity", "openat", "error=EIO:when=1"),
    (SEGMENT, "openat", "error=EIO:when=1"),
    (SEGMENT, "openat", "error=EIO:when=2"),
    (SEGMENT, "openat", "error=ENOENT:when=3"),
    (SEGMENT, "pread64", "retval=0:when=1..2"),
]


def start_with_fault(pool, node, name, system_call, action):
    """Returns once the node has stopped or serves its metrics. strace detaches, so the node is the child process."""
    trace = pool.root / "trace"
    trace.unlink(missing_ok=True)
    options = ["-P", name, "-P", pool.get_data_directory(node) / name, "-e", f"trace={system_call}"]
    injection = ["-e", f"inject={system_call}:{action}"] if action else []
    pool.start_node(node, prefix=["strace", "-D", "-qq", "-o", trace, *options, *injection])
    require_within(lambda: pool.processes[node].poll() is not None or pool.get_metrics(node), 60, f"{node} to start")
    require_within(lambda: not action or "INJECTED" in trace.read_text(), 60, f"{system_call} with {action}")


def test_open_error_discards_store(is_control):
    with Pool(timeout="60s") as pool:
        holders, lagging = pool.nodes[1:4], pool.nodes[4:]
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.save_value(ADDRESS, "old")
        pool.wait_until_replicated(ADDRESS)
        pool.stop_nodes(lagging, signal.SIGTERM)
        pool.save_value(ADDRESS, "new")
        pool.stop_nodes(holders)
        for node in holders:
            directory = pool.get_data_directory(node)
            require((directory / SEGMENT).exists(), f"{node} has compacted {SEGMENT}")
            for name, system_call, action in FAULTS:
                start_with_fault(pool, node, name, system_call, None if is_control else action)
                pool.stop_node(node)
                assert not (directory / "quarantine").exists(), f"{system_call} of {name} with {action}"
        pool.start_nodes(holders + lagging)
        assert pool.get_value(ADDRESS, pool.create_client("lab-01"), "60s") == (0, "new")
