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
# The poll duplicates a socket once, but examines each of its descriptors.
DUPLICATING_PROGRAM = """
import os, socket, time
idle_sockets = [socket.socket() for _ in range({socket_count})]
deadline = time.monotonic() + 15
while time.monotonic() < deadline:
    listener = socket.socket()
    listener.bind(("127.0.0.1", 2000))
    descriptors = [listener.detach()]
    descriptors += [os.dup(descriptors[0]) for _ in range(100)]
    os.closerange(descriptors[0], descriptors[-1] + 1)
"""


def check_program(program, is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        pool.write_file("task.py", program.format(socket_count=4 if is_control else 12))
        result = pool.run_command("job", "submit", "task.py", "--verify=none", "--attempts=1", "--wait")
        assert result.returncode == 0, result.stderr


def test_memory_poll_delays_socket_close(is_control):
    check_program(PROGRAM, is_control)


def test_descriptor_scan_delays_socket_close(is_control):
    check_program(DUPLICATING_PROGRAM, is_control)
