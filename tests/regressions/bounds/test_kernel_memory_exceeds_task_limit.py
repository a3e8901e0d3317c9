"""A native task must not hold more than `--mem` in socket buffers. `--control` holds the bytes in its own memory."""

import pytest

from regressions.harness.pool import Pool

PROGRAM = """
import os, signal, socket
total_bytes = 0
while total_bytes < 128 << 20:
    pairs = [socket.socketpair() for _ in range(100)]
    total_bytes += sum(end.send(bytes(128 << 10), socket.MSG_DONTWAIT) for pair in pairs for end in pair)
    if os.fork() == 0:
        os.close(1)
        signal.pause()
    del pairs
os.system("sleep 1")
"""


@pytest.mark.xfail(reason="open bug")
def test_kernel_memory_exceeds_task_limit(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        pool.write_file("task.py", "data = b'x' * (128 << 20)" if is_control else PROGRAM)
        result = pool.run_command("job", "submit", "task.py", "--mem=64M", "--verify=none", "--attempts=1", "--wait")
        assert result.returncode == 1, "expected a failed job; got a task that held 128 MiB with --mem=64M"
