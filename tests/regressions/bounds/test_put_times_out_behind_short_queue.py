"""A client puts 900 kB over an uplink of 1 Mbit/s whose queue holds 12.5 kB. The control has 100 Mbit/s and 1.25 MB.

The queue drops the large segments of the client's own kernel, which then sends only about 7 kB a second.
"""

import os
import subprocess

from regressions.harness.network_faults import CLIENT_GROUP_ID, enable_firewall, run_nft
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def test_put_times_out_behind_short_queue(is_control):
    megabits_per_second = 100 if is_control else 1
    with Pool("--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=2") as pool:
        enable_firewall(pool)
        subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "txqueuelen", "1000"], check=True)
        pool.start_all()
        pool.run_checked("namespace", "create", "data")
        run_nft(f"add rule inet faults marks meta skgid {CLIENT_GROUP_ID} meta priority set 0x10001")
        commands = [
            "qdisc add dev lo root handle 1: htb",
            f"class add dev lo parent 1: classid 1:1 htb rate {megabits_per_second}mbit quantum 15000",
            f"qdisc add dev lo parent 1:1 bfifo limit {megabits_per_second * 12_500}",
        ]
        subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)
        path = pool.write_file("value", os.urandom(900_000))
        result = pool.run_command("put", path, "lab-00:data/key", group_id=CLIENT_GROUP_ID, timeout_seconds=600)
        assert result.returncode == 0, describe_result(result)
