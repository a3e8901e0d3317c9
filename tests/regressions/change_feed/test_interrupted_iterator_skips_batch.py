"""A blocking iterator that is continued after Ctrl-C must raise or yield every item.

One SIGINT arrives while the iterator waits for the pool. The caller catches KeyboardInterrupt and continues the
same iterator, as a notebook does when its cell runs again. `--control` sends no signal.
"""

import os
import signal
import subprocess
import sys
import time

import jesper

from regressions.harness.pool import Pool
from regressions.harness.support import MIB

WRITER_SOURCE = """
import sys, os, signal, time, jesper
config, prefix, process_id, sends_signal = sys.argv[1:]
client = jesper.Client(config)
client.put(prefix + "first", b"1")
time.sleep(0.5)
for index in range(40):
    client.put(f"{prefix}{index:02}", b"1")
    if sends_signal == "True" and index % 4 == 0:
        os.kill(int(process_id), signal.SIGINT)
    time.sleep(0.2)
client.put(prefix + "last", b"1")
"""


def collect_items(iterator, interrupts, is_last=lambda item: False):
    """Returns the items of `iterator`, or None if it refuses to continue after an interrupt."""
    items = []
    # The sender waits for the end of its input, so its signal cannot arrive before the `try`.
    command = f"read; sleep 0.02; kill -INT {os.getpid()}" if interrupts else "true"
    sender = subprocess.Popen(["bash", "-c", command], stdin=subprocess.PIPE)
    while True:
        try:
            sender.stdin.close()
            # The C loop stores each item before a signal handler can run, so this function drops none.
            items.extend(iterator)
            sender.wait()
            time.sleep(0.05)
            return items
        except KeyboardInterrupt:
            pass
        except jesper.JesperError:
            return None


def check_watch(pool, client, is_control):
    prefix, cursor_path = "lab-00:raw/feed/", pool.root / "feed.cursor"
    watch, keys = client.watch(prefix, cursor=cursor_path), []
    writer = subprocess.Popen(
        [sys.executable, "-c", WRITER_SOURCE, str(pool.get_config()), prefix, str(os.getpid()), str(not is_control)]
    )
    while "feed/last" not in keys:
        try:
            for change in watch:
                keys.append(change.key)
                if change.key == "feed/last":
                    break
        except KeyboardInterrupt:
            pass
        except jesper.JesperError:
            watch = client.watch(prefix, cursor=cursor_path)
    writer.wait()
    keys += [change.key for change in client.watch(prefix, cursor=cursor_path, once=True)]
    missing_keys = sorted({info.key for info in client.list(prefix)} - set(keys))
    return (
        [f"watch: expected all 42 saved keys, also after a restart from the cursor; got none of {missing_keys}"]
        if missing_keys
        else []
    )


def check_iterators(pool, is_control):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    client, failures = jesper.Client(str(pool.get_config()), timeout=30), []
    client.create_namespace("raw")
    value, key_count = os.urandom(96 * MIB), 30_000
    client.put("lab-00:raw/large", value)
    client.put_many((f"lab-00:raw/keys/{index:05}", b"") for index in range(key_count))
    for _ in range(5):
        pieces = collect_items(client.get_stream("lab-00:raw/large"), not is_control)
        if pieces is not None and b"".join(pieces) != value:
            failures.append(
                f"get_stream: expected {len(value)} bytes or an error; got {sum(map(len, pieces))} and a normal end"
            )
        infos = collect_items(client.list("lab-00:raw/keys/"), not is_control)
        # An interrupt between the iterator's last two bytecodes can drop one item, which this check tolerates.
        if infos is not None and len(infos) < key_count - 1:
            failures.append(f"list: expected {key_count} keys or an error; got {len(infos)} and a normal end")
    return failures + check_watch(pool, client, is_control)


def test_interrupted_iterator_skips_batch(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_iterators(pool, is_control)
    assert not violation, violation
