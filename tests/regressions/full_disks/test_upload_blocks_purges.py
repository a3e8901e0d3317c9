"""Three replicas reach their disk limits during an upload, and two have space. Listings and purges must continue.

The three are paused meanwhile, as a slow link would delay them. In the control, the upload fits.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import jesper

from regressions.harness.disk_faults import set_disk_limit
from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

VALUE_BYTES = 900_000


def test_upload_blocks_purges(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1) as pool:
        full_nodes = pool.nodes[1:4]
        for node in [] if is_control else full_nodes:
            set_disk_limit(pool, node, 10_000_000)
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=30)
        client.create_namespace("data", shared=True)
        for index in range(9):
            client.put(f"lab-00:data/old/{index}", os.urandom(VALUE_BYTES))
        client = jesper.Client(str(pool.get_config()), timeout=15)
        # A client's first put reads the namespace, which needs a quorum.
        client.put("lab-00:data/first", b"1")
        pool.signal_nodes(full_nodes, signal.SIGSTOP)
        with ThreadPoolExecutor(30) as executor:
            for index in range(30):
                executor.submit(client.put, f"lab-00:data/new/{index}", os.urandom(VALUE_BYTES))
        pool.signal_nodes(full_nodes, signal.SIGCONT)
        for arguments in [("ls", "lab-00:data/new/"), ("rm", "--recursive", "--purge", "lab-00:data/old")]:

            def has_succeeded(arguments=arguments):
                return pool.run_command(*arguments, timeout="15s").returncode == 0

            assert wait_until(has_succeeded, 45, 1), f"{arguments} is refused with every node up"
