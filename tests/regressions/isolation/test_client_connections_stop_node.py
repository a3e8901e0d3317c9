"""One lab's client connections use all file descriptors of another lab's node, which then exits at its next checkpoint.

The node has the kernel's default limits of 1,024 and 4,096 open files. The control opens a tenth of the clients.
"""

import multiprocessing
import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor

import jesper

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

PROCESS_COUNT = 8
CLIENTS_PER_PROCESS = 800
LIMITED_NODE = "lab-01.n00"


def run_readers(config_path, client_count, barrier):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))

    def create_reader(_):
        reader = jesper.Client(config_path, timeout=20)
        reader.get("lab-00:raw/input")
        return reader

    with ThreadPoolExecutor(8) as executor:
        readers = list(executor.map(create_reader, range(client_count)))
    barrier.wait()
    time.sleep(120)
    return readers


def check_scenario(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, is_text=False, timeout="5s") as pool:
        pool.start_all()
        pool.stop_node(LIMITED_NODE)
        pool.start_node(LIMITED_NODE, ["prlimit", "--nofile=1024:4096"])
        wait_until(pool.is_healthy, 30)
        writer = jesper.Client(str(pool.get_config("lab-00")), timeout=20)
        writer.create_namespace("raw", shared=True)
        writer.put("lab-00:raw/old", b"1")
        writer.put("lab-00:raw/input", b"1")

        context, node_process = multiprocessing.get_context("spawn"), pool.processes[LIMITED_NODE]
        barrier, client_count = context.Barrier(PROCESS_COUNT + 1), CLIENTS_PER_PROCESS // (10 if is_control else 1)
        for _ in range(PROCESS_COUNT):
            process = context.Process(target=run_readers, args=(str(pool.get_config("lab-05")), client_count, barrier))
            process.start()
            pool.clients.append(process)
        barrier.wait(130)
        if node_process.poll() is None:
            print(f"{LIMITED_NODE} has {len(os.listdir(f'/proc/{node_process.pid}/fd'))} open files")
        pool.run_command("rm", "--purge", "lab-00:raw/old", timeout="20s").check_returncode()
        wait_until(lambda: node_process.poll() is not None, 15)
        print(pool.read_log(LIMITED_NODE).splitlines()[-1])
        print(
            f"expected {LIMITED_NODE} to keep running beside {PROCESS_COUNT * client_count} clients of lab-05; "
            f"got exit code {node_process.poll()}"
        )
        return int(node_process.poll() is not None)


def test_client_connections_stop_node(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
