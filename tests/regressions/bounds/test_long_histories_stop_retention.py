"""Retention must remove old versions of 300 keys with 1,000 versions each, behind a lab link of 20 Mbit/s.

The control spreads the same number of versions over 3,000 keys, on the same link.
"""

import time

import jesper

from regressions.harness.network_faults import change_lab_bandwidth, limit_lab_bandwidth
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

MEGABITS_PER_SECOND, RETENTION_TIMEOUT_SECONDS = 20, 300


def create_histories(pool, is_control):
    """Starts `pool`, writes the versions, and then limits the link. Returns the client and the addresses."""
    key_count, version_count = (3000, 100) if is_control else (300, 1000)
    addresses = [f"lab-00:raw/{index:04}" for index in range(key_count)]
    limit_lab_bandwidth(pool, "lab-00", 5000)
    pool.start_all()
    client = jesper.Client(pool.get_config(), timeout=60)
    client.create_namespace("raw")
    for _ in range(version_count):
        client.put_many((address, b"value") for address in addresses)
    time.sleep(3)
    change_lab_bandwidth(MEGABITS_PER_SECOND)
    return client, addresses


def test_long_histories_stop_recursive_purge(is_control):
    with Pool() as pool:
        create_histories(pool, is_control)
        # The group id puts the command behind the lab's link.
        purge = pool.start_command("rm", "-r", "--purge", "lab-00:raw/", group=pool.group_ids["lab-00.n00"])
        _, error = purge.communicate()
        assert purge.returncode == 0, error


def test_long_histories_stop_retention(is_control):
    with Pool() as pool:
        client, addresses = create_histories(pool, is_control)
        pool.run_checked("namespace", "retention", "raw", "1s")

        def has_expired_version():
            return any(client.history(address)[0].state == "purged" for address in addresses[:: len(addresses) // 5])

        seconds = measure_wait(has_expired_version, RETENTION_TIMEOUT_SECONDS, 2)
        failures = [line for line in pool.read_log("lab-00.n00").splitlines() if "maintenance failed" in line]
        print(f"first removal after {seconds} s, {len(failures)} failed passes")
        assert seconds is not None, (
            f"expected an expired version within {RETENTION_TIMEOUT_SECONDS} s; got none, health {pool.get_status()['health']}, and {failures[-1:]}"
        )
