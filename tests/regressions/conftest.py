"""Runs each test in new network, mount and process namespaces, so its ports, faults and processes are private."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from .harness.support import ASSERTION_EXIT_CODE, MISSED_TRIGGER_EXIT_CODE

TIMEOUT_SECONDS = 1800
MAX_SETUP_ATTEMPTS = 5
UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
# The shell is process 1, which reaps orphans and ignores signals without a handler.
INIT_COMMAND = ["bash", "-c", 'ip link set lo up && "$@"; exit $?', "init"]


def pytest_addoption(parser):
    parser.addoption("--control", action="store_true", help="leave each test's trigger out; every test must then pass")
    parser.addoption("--quiet-machine", action="store_true", help="also run the tests that need a quiet machine")
    parser.addoption("--repeat", type=int, default=1, help="how often each test runs")


def pytest_configure(config):
    config.addinivalue_line("markers", "requires_device(path): the test is skipped without this device")
    config.addinivalue_line("markers", "max_attempts(count): how often the test starts if it misses its trigger")
    config.addinivalue_line("markers", "needs_quiet_machine: the test measures time or needs a race or a heavy load")
    config.option.runxfail |= config.getoption("--control")


def pytest_generate_tests(metafunc):
    if (repeat_count := metafunc.config.getoption("--repeat")) > 1:
        metafunc.parametrize("is_control", [metafunc.config.getoption("--control")] * repeat_count)


def pytest_collection_modifyitems(items):
    """Lets `xfail` accept only a failed assertion."""
    for item in items:
        for marker in list(item.iter_markers("xfail")):
            options = marker.kwargs | {"raises": AssertionError}
            item.add_marker(pytest.mark.xfail(*marker.args, **options), append=False)


def pytest_runtest_setup(item):
    if os.geteuid() != 0:
        pytest.skip("creating namespaces and injecting faults needs root")
    if item.get_closest_marker("needs_quiet_machine") and not item.config.getoption("--quiet-machine"):
        pytest.skip("it runs only with --quiet-machine")
    for marker in item.iter_markers("requires_device"):
        if not os.path.exists(marker.args[0]):
            pytest.skip(f"{marker.args[0]} does not exist")


@pytest.fixture
def is_control(request):
    return request.config.getoption("--control")


def build_environment(temporary_directory, test_name):
    """Returns an environment without the user's credentials, proxies and client config."""
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith(("AWS_", "RCLONE_", "JESPER_CONFIG")) and not name.lower().endswith("_proxy")
    }
    return environment | {
        "JESPER_TEST_NAME": test_name,
        "TMPDIR": temporary_directory,
        "PYTHONPATH": os.pathsep.join([str(Path(__file__).parents[1]), *sys.path]),
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONUNBUFFERED": "1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    }


def run_isolated(arguments, test_name):
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o1777)  # Some tests run nodes as an unprivileged user.
        return subprocess.run(
            [*UNSHARE_COMMAND, *INIT_COMMAND, sys.executable, "-m", "regressions.harness.run_test", *arguments],
            env=build_environment(directory, test_name),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            timeout=TIMEOUT_SECONDS,
        )


def pytest_pyfunc_call(pyfuncitem):
    __tracebackhide__ = True
    arguments = [pyfuncitem.module.__name__, pyfuncitem.originalname, str(pyfuncitem.funcargs["is_control"])]
    marker = pyfuncitem.get_closest_marker("max_attempts")
    # Each attempt has its own seed, because a placement that prevents the trigger would do so again.
    for attempt in range(marker.args[0] if marker else MAX_SETUP_ATTEMPTS):
        result = run_isolated(arguments, f"{pyfuncitem.originalname}/{attempt}")
        output = result.stdout.decode(errors="replace")[-6000:]
        if result.returncode != MISSED_TRIGGER_EXIT_CODE:
            break
        pyfuncitem.warn(pytest.PytestWarning(f"attempt {attempt}: {output.splitlines()[-1]}"))
    if result.returncode == ASSERTION_EXIT_CODE:
        raise AssertionError(output)
    if result.returncode != 0:
        pytest.fail(output, pytrace=False)
    return True
