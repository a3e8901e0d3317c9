"""Waiting, preconditions and small helpers that need no pool."""

import time

MIB = 1 << 20
MISSED_TRIGGER_EXIT_CODE = 3
ASSERTION_EXIT_CODE = 4


class HarnessError(RuntimeError):
    """A step that the scenario depends on has failed. Unlike an assertion, this also fails a test marked `xfail`."""


class MissedTriggerError(Exception):
    """The placement or a race prevented the trigger, so the test starts again with its next seed."""


def require(condition, message):
    if not condition:
        raise HarnessError(message)


def measure_wait(predicate, timeout_seconds, interval_seconds=0.25):
    """Returns the seconds until `predicate` is true, or None after `timeout_seconds`."""
    start = time.monotonic()
    while not predicate():
        if time.monotonic() - start > timeout_seconds:
            return None
        time.sleep(interval_seconds)
    return round(time.monotonic() - start, 2)


def wait_until(predicate, timeout_seconds, interval_seconds=0.25):
    """Returns whether `predicate` became true within `timeout_seconds`."""
    return measure_wait(predicate, timeout_seconds, interval_seconds) is not None


def require_within(predicate, timeout_seconds, description, interval_seconds=0.2):
    require(wait_until(predicate, timeout_seconds, interval_seconds), f"waited {timeout_seconds} s for {description}")


def describe_result(result):
    output = result.stderr or result.stdout
    text = output.decode(errors="replace") if isinstance(output, bytes) else output
    return f"exit code {result.returncode} ({' '.join(text.split())[:300]})"


def describe_status(status, limit=4):
    problems = [f"{problem['kind']}: {problem['description']}" for problem in status["problems"]]
    return f"{status['health']} {status.get('copy_counts')} {problems[:limit]}"


def write_files(directory, contents_by_name):
    for name, contents in contents_by_name.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(contents if isinstance(contents, bytes) else contents.encode())
