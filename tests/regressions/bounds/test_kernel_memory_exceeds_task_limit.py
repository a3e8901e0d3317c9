"""A native task must not hold more than `--mem` in kernel memory. `--control` holds the bytes in its own memory."""

import pytest

from regressions.harness.pool import Pool

SOCKET_PROGRAM = """
import os, signal, socket
total_bytes = 0
while total_bytes < 128 << 20:
    pairs = [socket.socketpair() for _ in range(100)]
    total_bytes += sum(end.send(bytes(128 << 10), socket.MSG_DONTWAIT) for pair in pairs for end in pair)
    if os.fork() == 0:
        os.close(1)
        signal.pause()
    del pairs
os.system("sleep 60")
"""
# Each of the 750,000 watches takes about 190 bytes.
EPOLL_PROGRAM = """
import os, select, time
events = [os.eventfd(0) for _ in range(125)]
for _ in range(50):
    polls = [select.epoll() for _ in range(120)]
    for poll in polls:
        for event in events:
            poll.register(event, select.EPOLLIN)
        os.set_inheritable(poll.fileno(), True)
    os.system("sleep 600 >/dev/null &")
    del polls
time.sleep(5)
"""


def check_program(program, is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        pool.write_file("task.py", "data = b'x' * (128 << 20)" if is_control else program)
        result = pool.run_command("job", "submit", "task.py", "--mem=64M", "--verify=none", "--attempts=1", "--wait")
        assert result.returncode == 1, "expected a failed job; got a task that held 128 MiB with --mem=64M"
        assert "memory" in result.stderr.lower(), result.stderr


def test_kernel_memory_exceeds_task_limit(is_control):
    check_program(SOCKET_PROGRAM, is_control)


@pytest.mark.xfail(reason="only a control group accounts for all kernel memory")
def test_epoll_watches_exceed_task_limit(is_control):
    check_program(EPOLL_PROGRAM, is_control)
