"""A native task can bind an address directly after it has closed it. `--control` has too few sockets to be measured."""

from regressions.harness.pool import Pool

PROGRAM = """
import itertools, socket, time
listeners = dict()
deadline = time.monotonic() + 15
for port in itertools.cycle(range(2000, 2000 + {socket_count})):
    if time.monotonic() > deadline:
        break
    if port in listeners:
        listeners[port].close()
    listeners[port] = socket.socket()
    listeners[port].bind(("127.0.0.1", port))
"""


def test_memory_poll_delays_socket_close(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        pool.write_file("task.py", PROGRAM.format(socket_count=4 if is_control else 12))
        result = pool.run_command("job", "submit", "task.py", "--verify=none", "--attempts=1", "--wait")
        assert result.returncode == 0, result.stderr
