"""The writer crashes after it has sent the commit of a write-only user's put, and before it answers.

Exit code 8 (refused by policy) must mean that the write did not take effect. With --control the user can also read.
The replicas are paused for 0.3 s only to make the crash fall between the commit and its answer.
"""

import signal
import subprocess
import time

from regressions.harness.pool import Pool


def check_refusal(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--first-lab-nodes", 2) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data")
        lab_directory = pool.directory / "lab-00"
        pool.run_checked(
            "user", "add", "sensor", "--allow", "read,write" if is_control else "write", "--lab-dir", lab_directory
        )
        time.sleep(2)
        command = [pool.binary, "--config", lab_directory / "users/sensor/client.toml", "--json", "put", "-"]
        subprocess.run([*command, "lab-00:data/first"], input=b"first", check=True, capture_output=True)
        for round_index in range(3):
            address = f"lab-00:data/sample-{round_index}"
            location = pool.query_json("locate", address)[0]
            put = subprocess.Popen(
                [*command, address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            )
            pool.clients.append(put)
            time.sleep(1)
            for replica in location["replicas"]:
                pool.processes[replica].send_signal(signal.SIGSTOP)
            put.stdin.write("12.5")
            put.stdin.close()
            time.sleep(0.3)
            pool.stop_node(location["writer"])
            for replica in location["replicas"]:
                pool.processes[replica].send_signal(signal.SIGCONT)
            output = put.stdout.read().strip()
            put.wait()
            pool.start_node(location["writer"])
            pool.wait_until_healthy(30)
            time.sleep(1)
            is_saved = pool.run_command("stat", address).returncode == 0
            print(f"put {address}: exit code {put.returncode}, saved: {is_saved}, {output[:300]}")
            if is_saved and put.returncode not in (0, 4):
                return f"expected exit code 0 or 4 for a put that took effect; got exit code {put.returncode}, and {address} is saved"
    return None


def test_denied_put_applies(is_control):
    violation = check_refusal(is_control)
    assert not violation, violation
