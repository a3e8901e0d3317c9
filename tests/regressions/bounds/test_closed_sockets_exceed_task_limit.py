"""Closed sockets without data must not use up a native task's `--mem`. `--control` keeps them open."""

import pytest

from regressions.harness.pool import Pool

PROGRAM = """
import socket, time
pairs = [socket.socketpair() for _ in range(120)]
for _, peer in pairs[:{closed_count}]:
    peer.close()
time.sleep(3)
"""


@pytest.mark.xfail(reason="a socket without a descriptor counts as 256 KiB")
def test_closed_sockets_exceed_task_limit(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        pool.write_file("task.py", PROGRAM.format(closed_count=0 if is_control else 120))
        result = pool.run_command("job", "submit", "task.py", "--mem=32M", "--verify=none", "--attempts=1", "--wait")
        assert result.returncode == 0, result.stderr
