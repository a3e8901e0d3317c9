"""A pytest plugin that starts the longest tests first, and runs each within the CPU budget.

A suite's `durations.tsv` has the recorded wall and CPU seconds of its tests.
"""

import contextlib
import os
import re
import time
from collections.abc import Generator
from typing import NamedTuple

import pytest

from cpu_budget import reserve_cores, share_budget

# A test gets this multiple of its mean CPU use, because its load comes in bursts.
CPU_HEADROOM = 2.5


class Duration(NamedTuple):
    wall_seconds: float
    cpu_seconds: float


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-durations", action="store_true", help="update durations.tsv from this run")
    parser.addini("durations_file", "the path of durations.tsv, from the root directory", default="durations.tsv")
    parser.addini("min_cores_per_test", "the cores that a test reserves at least", type="float", default=1.0)


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "cores(count): the test is sensitive to timing, and reserves this many cores")
    config.option.maxschedchunk = 1
    stack = contextlib.ExitStack()
    stack.enter_context(share_budget())
    config.add_cleanup(stack.close)
    config.pluginmanager.register(Scheduler(config))


class Scheduler:
    def __init__(self, config: pytest.Config) -> None:
        self.config = config
        self.path = config.rootpath / config.getini("durations_file")
        rows = (line.split("\t") for line in self.path.read_text().splitlines())
        self.recorded = {name: Duration(float(wall), float(cpu)) for name, wall, cpu in rows}
        self.measured: dict[str, Duration] = {}

    def get_duration(self, item: pytest.Item) -> Duration | None:
        return self.recorded.get(get_test_name(item.nodeid))

    def count_reserved_cores(self, item: pytest.Item) -> float:
        duration = self.get_duration(item)
        measured = CPU_HEADROOM * duration.cpu_seconds / max(duration.wall_seconds, 1) if duration else 1
        declared = [marker.args[0] for marker in item.iter_markers("cores")]
        return float(max(measured, self.config.getini("min_cores_per_test"), *declared))

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> None:
        if not (worker_count := int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "0"))):
            return
        # A test without a record can be long.
        items.sort(key=lambda item: -(self.get_duration(item) or Duration(float("inf"), 0)).wall_seconds)
        if len(items) >= 2 * worker_count:
            # xdist gives each worker two consecutive tests at the start.
            for index in range(worker_count):
                items.insert(2 * index + 1, items.pop())

    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_runtest_protocol(self, item: pytest.Item) -> Generator[None, object, object]:
        with reserve_cores(self.count_reserved_cores(item)):
            return (yield)

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_call(self, item: pytest.Item) -> Generator[None, object, object]:
        """The CPU time includes child processes, except detached ones."""
        start_time, start_cpu_seconds = time.monotonic(), sum(os.times()[:4])
        try:
            return (yield)
        finally:
            item.user_properties.append(("wall_seconds", time.monotonic() - start_time))
            item.user_properties.append(("cpu_seconds", sum(os.times()[:4]) - start_cpu_seconds))

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if report.when == "call" and not report.failed:
            properties = dict(report.user_properties)
            name = get_test_name(report.nodeid)
            duration = Duration(*(float(str(properties[field])) for field in Duration._fields))
            self.measured[name] = max(duration, self.measured.get(name, duration))

    def pytest_sessionfinish(self) -> None:
        if self.config.getoption("--record-durations") and "PYTEST_XDIST_WORKER" not in os.environ:
            durations = sorted((self.recorded | self.measured).items())
            lines = (f"{name}\t{wall:.0f}\t{cpu:.0f}\n" for name, (wall, cpu) in durations if self.has_test(name))
            self.path.write_text("".join(lines))

    def has_test(self, name: str) -> bool:
        file_name, *_, function_name = name.split("::")
        path = self.config.rootpath / file_name
        return name in self.measured or (path.exists() and f"def {function_name}(" in path.read_text())


def get_test_name(node_id: str) -> str:
    """All parameter sets of a test share one record, that of the longest."""
    return re.sub(r"\[.*", "", node_id, flags=re.DOTALL)
