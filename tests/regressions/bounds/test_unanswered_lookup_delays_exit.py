"""A node is stopped while its name server answers no query. With --control the name server answers."""

import signal

from regressions.harness.name_resolution import NameServer, replace_system_file, set_listen_address
from regressions.harness.pool import Pool
from regressions.harness.support import require_within, wait_until


def test_unanswered_lookup_delays_exit(is_control):
    records = {f"n{index}.pool.test": [f"127.0.1.{index + 1}"] for index in range(6)}
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--hosts", ",".join(records)) as pool:
        name_server = NameServer("127.0.2.1", records)
        name_server.should_drop = lambda name: not is_control
        # An unanswered lookup takes 150 s.
        replace_system_file(pool, "/etc/resolv.conf", "nameserver 127.0.2.1\noptions timeout:30 attempts:5\n")
        node = next(iter(pool.nodes))
        set_listen_address(pool, node, "127.0.1.1", 7400)
        pool.start_node(node)
        require_within(lambda: name_server.query_count > 0 and "started" in pool.read_log(node), 60, "a lookup")
        pool.signal_nodes([node], signal.SIGTERM)
        assert wait_until(lambda: pool.processes[node].poll() is not None, 30), "the node runs 30 s after SIGTERM"
        assert pool.processes[node].returncode == 0
