"""A put starts 3 s after a published revocation, while the lab's node is down. The node then starts.

With --control the node starts 10 s before the put.
"""

import subprocess
import time

from regressions.harness.membership import add_users
from regressions.harness.pool import Pool
from regressions.harness.support import HarnessError

# Starts the salt of every value that is encrypted with a later generation than the first data keys.
GENERATION_TAG = b"JKG\x02"


def check_data_key(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", lab=None, is_json=False) as pool:
        node_directory = pool.root / "n00"
        subprocess.run(["cp", "-rL", pool.node_directories["lab-00.n00"], node_directory], check=True)
        subprocess.run(["rm", "-r", pool.node_directories["lab-00.n00"]], check=True)
        pool.node_directories["lab-00.n00"] = node_directory
        pool.start_all()
        add_users(pool)
        bob, receipt = pool.root / "bob" / "client.toml", pool.root / "a.receipt"
        pool.run_checked("put", "-", "lab-00:raw/before", config=bob, input_text="1")
        pool.stop_node("lab-00.n00")
        pool.run_checked("user", "revoke", "alice", "--lab-dir", pool.get_lab_directory())
        time.sleep(3)
        if is_control:
            pool.start_node("lab-00.n00")
            time.sleep(10)
        put = subprocess.Popen(
            pool.build_command("--timeout", "30s", "put", "-", "lab-00:raw/a", "--receipt", receipt, config=bob),
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
        )
        pool.clients.append(put)
        put.stdin.write(b"written after the revocation")
        put.stdin.close()
        if not is_control:
            time.sleep(1)
            pool.start_node("lab-00.n00")
        if put.wait(60) not in (0, 4, 8):
            raise HarnessError(f"put exited with {put.returncode}")
        if put.returncode == 0 and GENERATION_TAG not in receipt.read_bytes():
            return (
                "expected a value that is begun after the publication to use the new data key; "
                "got a saved value under the first data key, which is in the revoked user's client.toml"
            )
    return None


def test_restarted_writer_accepts_replaced_key(is_control):
    violation = check_data_key(is_control)
    assert not violation, violation
