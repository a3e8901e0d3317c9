"""Derives each test pool's keys and addresses, and so its placement, from the name of its test."""

import collections
import errno
import hashlib
import itertools
import os
import socket

BASE_PORT = 10_000
RESERVATION_PORT = BASE_PORT - 1
CHECKED_PORT_COUNT = 256

_pool_counts: collections.Counter[str] = collections.Counter()
_reservations: list[socket.socket] = []


def get_test_seed(test_name: str) -> str:
    """`JESPER_TEST_SEED` selects other seeds than those of the default run."""
    return f"{test_name}/{os.environ.get('JESPER_TEST_SEED', '0')}"


def build_seed_options(test_name: str, *, has_hosts: bool = False) -> list[str]:
    """Returns the options of `jesper dev up` for the test's next pool."""
    seed = f"{get_test_seed(test_name)}/{_pool_counts[test_name]}"
    _pool_counts[test_name] += 1
    if has_hosts:
        return [f"--seed={seed}"]
    # Placement depends on the pool id, which covers the nodes' addresses.
    return [f"--seed={seed}", f"--hosts={reserve_loopback_host(seed)}", f"--base-port={BASE_PORT}"]


def reserve_loopback_host(seed: str) -> str:
    """Returns the first address of `seed` that no other pool uses, and reserves it until this process exits."""
    for index in itertools.count():
        digest = hashlib.sha256(f"{seed}/{index}".encode()).digest()
        host = f"127.{1 + digest[0] % 254}.{digest[1]}.1"
        try:
            reservation = socket.create_server((host, RESERVATION_PORT))
            # The nodes of an interrupted run can outlive its reservation.
            for port in range(BASE_PORT, BASE_PORT + CHECKED_PORT_COUNT):
                socket.create_server((host, port)).close()
            _reservations.append(reservation)
            break
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
    return host
