"""Fixtures: dev pools of real node processes, run from the binary in $JESPER_BINARY."""

import contextlib
import gc
import json
import os
import signal
import subprocess
import tomllib
import uuid
from pathlib import Path

import fsspec
import pytest
from pool_seeds import build_seed_options

import jesper

PROJECT = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]
for protocol, class_path in PROJECT["entry-points"]["fsspec.specs"].items():
    fsspec.register_implementation(protocol, class_path, clobber=True)


class Pool:
    def __init__(self, directory):
        self.directory = directory
        self.pool_config = directory / "pool.toml"
        self.client_config = directory / "lab-00/client.toml"

    def run_command(self, *arguments, stdin=b""):
        command = [os.environ["JESPER_BINARY"], "--config", self.client_config, *arguments]
        return subprocess.check_output(command, input=stdin, timeout=120)

    def read_rows(self, *arguments):
        return [json.loads(line) for line in self.run_command("--json", *arguments).splitlines()]

    def signal_nodes(self, signal_number):
        for node in self.read_rows("dev", "status", "--dir", self.directory):
            os.kill(node["pid"], signal_number)


@contextlib.contextmanager
def start_pool(directory):
    pool = Pool(directory)
    layout = ["--labs=6", "--nodes-per-lab=1", "--allow-native", *build_seed_options(f"python/{directory.name}")]
    pool.run_command("dev", "up", "--dir", directory, *layout, "--detach")
    try:
        yield pool
    finally:
        pool.run_command("dev", "down", "--dir", directory)


@pytest.fixture(scope="session")
def pool(tmp_path_factory):
    with start_pool(tmp_path_factory.mktemp("pool")) as pool:
        yield pool


@pytest.fixture(scope="session")
def paused_pool(tmp_path_factory):
    """A pool that has saved `lab-00:raw/data/a`, and whose nodes no longer answer."""
    with start_pool(tmp_path_factory.mktemp("paused-pool")) as pool:
        pool.run_command("namespace", "create", "raw")
        pool.run_command("put", "-", "lab-00:raw/data/a", stdin=b"12.5")
        pool.signal_nodes(signal.SIGSTOP)
        yield pool
        pool.signal_nodes(signal.SIGCONT)


@pytest.fixture(autouse=True)
def default_config(monkeypatch, pool):
    monkeypatch.setenv("JESPER_CONFIG", str(pool.client_config))


@pytest.fixture(scope="session", autouse=True)
def reset_exit_status():
    """Tests drop unsaved files on purpose, which would otherwise make pytest exit with 1."""
    yield
    gc.collect()
    jesper._unsaved_files._abandon_pending_outputs()
    jesper._native.set_exit_failure(False)


@pytest.fixture(scope="session")
def client(pool):
    with jesper.Client(pool.client_config, timeout=60) as client:
        yield client


@pytest.fixture(scope="session")
def other_client(pool):
    with jesper.Client(pool.directory / "lab-01/client.toml", timeout=60) as client:
        yield client


@pytest.fixture
def namespace(client):
    return client.create_namespace(f"shared-{uuid.uuid4().hex}", shared=True).name


@pytest.fixture
def root(namespace):
    """The address of an empty shared namespace."""
    return f"lab-00:{namespace}"


@pytest.fixture
def private_root(client):
    return "lab-00:" + client.create_namespace(f"private-{uuid.uuid4().hex}").name


@pytest.fixture(scope="session")
def large_value():
    return os.urandom((5 << 20) + 123)
