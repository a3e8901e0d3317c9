"""Repeats a writer's `close` after `UnavailableError`, once the pool has a quorum again, and reads the key."""

import jesper

from regressions.harness.pool import Pool
from regressions.harness.support import HarnessError, require_within

STOPPED_NODES = ["lab-00.n00"]


def check_repeated_close(is_control):
    with Pool(is_json=False) as pool:
        pool.start_all()
        client = jesper.Client(pool.get_config(), timeout=2)
        client.create_namespace("raw")
        client.put("lab-00:raw/a", b"old")
        writer = client.open_writer("lab-00:raw/a")
        writer.write(b"new")
        if not is_control:
            for node in STOPPED_NODES:
                pool.stop_node(node)
            try:
                writer.close()
                raise HarnessError("the first close succeeded")
            except jesper.UnavailableError as error:
                print(f"the first close raises {type(error).__name__}")
            pool.start_node(*STOPPED_NODES)
            require_within(lambda: pool.get_status("lab-01").get("health") == "healthy", 60, "a healthy pool")
        try:
            writer.close()
        except (jesper.JesperError, ValueError):
            return None
        if (value := client.get("lab-00:raw/a").value) != b"new":
            return f"expected an error, or b'new' after a close that returned; got {value!r}"
    return None


def test_second_close_reports_success(is_control):
    violation = check_repeated_close(is_control)
    assert not violation, violation
