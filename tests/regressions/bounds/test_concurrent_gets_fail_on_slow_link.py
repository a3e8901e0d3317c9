"""A client gets 40 values of 700 kB at once over a link of 10 Mbit/s, which takes over two default timeouts.

With --control the link has 500 Mbit/s.
"""

import os
import subprocess

import jesper

from regressions.harness.pool import Pool


def test_concurrent_gets_fail_on_slow_link(is_control):
    with Pool() as pool:
        pool.start_all()
        writer = jesper.Client(str(pool.get_config()), timeout=60)
        writer.create_namespace("data", shared=True)
        values = {f"lab-00:data/{index}": os.urandom(700_000) for index in range(40)}
        writer.put_many(list(values.items()))
        pool.wait_until_healthy()
        subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
        rate = 500 if is_control else 10
        subprocess.run(f"tc qdisc add dev lo root tbf rate {rate}mbit burst 100kb latency 50ms".split(), check=True)
        results = jesper.Client(str(pool.get_config())).get_many(list(values), return_exceptions=True)
        errors = [result for result in results if isinstance(result, Exception)]
        assert not errors, f"expected {len(values)} values; got {len(errors)} errors, such as {errors[0]}"
        assert [result.value for result in results] == list(values.values())
