"""During an outage, `get_many` from a snapshot must fail after about one timeout, as any other batch does.

`--control` reads the current versions instead.
"""

import signal
import time

import jesper

from regressions.harness.pool import Pool

KEY_COUNT, TIMEOUT_SECONDS = 60, 1


def check_batch(pool, is_control):
    client, addresses = jesper.Client(str(pool.get_config())), [f"lab-00:raw/{index}" for index in range(KEY_COUNT)]
    client.create_namespace("raw")
    client.put_many((address, b"12.5") for address in addresses)
    client.create_snapshot("paper")
    pool.signal_nodes(pool.nodes, signal.SIGSTOP)
    start = time.monotonic()
    results = jesper.Client(str(pool.get_config()), timeout=TIMEOUT_SECONDS).get_many(
        addresses, snapshot=None if is_control else "paper", return_exceptions=True
    )
    duration_seconds = time.monotonic() - start
    assert all(isinstance(result, jesper.UnavailableError) for result in results), results
    if duration_seconds > 10 * TIMEOUT_SECONDS:
        return [
            f"expected {KEY_COUNT} failures near the timeout of {TIMEOUT_SECONDS} s; got them after {duration_seconds:.0f} s"
        ]
    return []


def test_snapshot_batch_repeats_timeout(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_batch(pool, is_control)
    assert not violation, violation
