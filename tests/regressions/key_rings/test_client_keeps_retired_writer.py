"""A running client's writer is retired while it is cut off from the other nodes, and still answers clients.

With --control the retired node stops.
"""

import signal

import jesper

from regressions.harness.membership import require_lab_success
from regressions.harness.network_faults import enable_firewall, partition_nodes
from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

ADDRESS = "lab-00:raw/a"


def test_client_keeps_retired_writer(is_control):
    with Pool("--labs=6", "--nodes-per-lab=2") as pool:
        enable_firewall(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        client, errors = jesper.Client(pool.create_client("lab-00")), []

        def try_put():
            try:
                client.put(ADDRESS, b"value")
            except jesper.JesperError as error:
                errors.append(error)
                return False
            return True

        assert wait_until(try_put, 60), errors[-1]
        writer = pool.locate_key(ADDRESS)["writer"]
        pool.signal_nodes([writer], signal.SIGSTOP)
        partition_nodes(pool, [writer], [node for node in pool.nodes if node != writer])
        require_lab_success(pool, pool.get_lab_directory(), "node", "retire", writer, "--force")
        pool.signal_nodes([writer], signal.SIGKILL if is_control else signal.SIGCONT)
        assert wait_until(try_put, 60), f"expected a put to reach the lab's other node; got {errors[-1]}"
